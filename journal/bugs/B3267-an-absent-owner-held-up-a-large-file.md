# B3267: an absent route's owner held up a large file's payments within the bank

**Fixed.** Found by independent testing of the connectors, by a model, on real processes. It broke Q55, and is what [B2371](B2371-an-absent-owner-held-up-a-file.md) left.

A `pain.001` had 10,000 routed payments and then 200 within the bank. While the owner's gateway was down, no try paid the 200.

**Cause.** Payments that need no owner came first only within each part of 10,000. The owner's failure in one part ended the request.

**Fix.** `UndecidedPayments` goes through the whole file for those that need no owner, and notes whom the others need. Each owner then has a turn, with an equal share of the time that is left, so one that fails or hangs holds up no other.
The first failure is reported after the last turn.

**Cost.** A routed payment is planned twice. A file with several owners takes a block for each. A CSV run still stops at an absent owner.

**Test.** `InterbankIT.anOwnerThatIsAwayHoldsUpNoLaterPartOfALargeFile`.
