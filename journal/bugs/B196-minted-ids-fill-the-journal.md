# B196: any member could fill another's journal of `pay`

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading, and then in a test of the journal. A stranger's 1,000 transactions had ids of the kind that member 0's `pay` makes. One ordinary opening stored them all,
and returned them all to be read. Nothing deletes them. They count for no payer but their own. The time and the heap that many more would take were not measured.

## Cause

The ids of `pay` and of bank files had no secret, so that a journal that is lost altogether could still recover. The journal stored whatever passed their check, and `pay` read it all at every run.
One in 4,096 of all other transactions passed too.

## Fix

The secret of those ids is now a signature by the member's key, which is fixed by genesis and outlasts any journal. An id's check depends on its origin, so a copy of an id is as good as a random one.
A `ForgottenIndex` tests 12 more bits for `pay`, and 16 for bank files, before anything is stored. A stranger thus gets one transaction in 2^24 into the journal, and cannot tell which.

## Cost

`Signable.Kind` has a new kind, whose signatures are never sent. Each `pay` and each start of a gateway has the member's key sign twice. A device whose two signatures differ, against RFC 8032, is refused.
Payments that were made before this change are not recognised after a restore.

## Tests

`JournalRecoveryTest.aStrangerCannotFillAJournalWithIdsThatItMakesOrCopies` replaces the test that was expected to fail, in which the stranger made the journal's own ids. It no longer can.

The fix was later switched off in parts. That test fails if the secret is public, and if ids do not depend on their origin. It has only a copy of the filter, so the true ones had no test.
`ForgottenRunsTest.onlyAnIdWithTheFingerprintOfARunIsStored` and `PaymentFingerprintsTest` are new, and each fails without its filter.

## Attempts to break it

A second reader checked that `pay` and bank files pass their filters, of which the test has only a copy, and found nothing. Nobody has tried to guess ids on real processes.
