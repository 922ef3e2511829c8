# B601: during a recovery, a pending file showed `RJCT` for a payment that it had paid

Found by a tester of the last fixes, by reading. A developer then showed it on real processes.

## How it showed

Storage was down. One payment of a file was `PDNG`, and the other `RJCT AC03`, and a copy of `gateway/` was taken. An older copy was restored, the creditor's IBAN was added, and the file paid both.
Then the later copy was restored. `pay --check` said `AC03` again, and so did `pay` while no executor answered. A sender that believed it would pay by other means. That broke P67.

## Cause

[B571](B571-an-older-record-of-a-paid-file.md) lets a record stand during a recovery while one of its transactions has no outcome, so that it is still sent. The report then showed the record's rejections too.

## Fix

A report of a stored decision may reject a payment only if one of its transactions has settled or was refused, or if the journal has recovered and the decision still stands. That replaces the special case for an expiry that has just been learnt.

## Cost

During a recovery such a file gets 503 or exit code 3 with no report, where it got `PDNG`. Its pending payments are still sent.
A stored file with rejections, of which nothing reached the ledger, opens the journal twice more.

## Tests

`RestoredJournalsIT.WhenAnotherCopyHasPaid.aPendingFileRejectsNoPaymentOnAnOlderRecord` fails without the fix. On real processes, both commands now end with 3 during the recovery, and give `ACSC` for both payments after it.

## Attempts to break it

A tester's own case of it, with `--check` during a recovery, was run again on the fix and held. Another tester only read it.
