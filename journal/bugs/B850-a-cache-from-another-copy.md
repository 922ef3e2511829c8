# B850: a key cache from another copy of the ledger hid keys

Fixed. Found by reading.

A copy of a ledger, such as a rehearsal's, has the same genesis, so its key cache has the same name. A payer that was given such a cache went on reading after its last entry.
It never read the real log's entries before that, so an old key could pay again, and the copy's keys seemed used.

A cache now stores only its size. When it opens, it reads its last entry from the ledger again. An entry names its transaction, block, place and time, so one that differs means another history, and the cache is read anew.
A cache that is longer than the real log gets no answer, so its payer signs nothing until the cache is deleted or the log has grown.

Test: `PaymentKeysTest.aCacheFromAnotherCopyOfTheLedgerHidesNoKeyAndInventsNone`.
