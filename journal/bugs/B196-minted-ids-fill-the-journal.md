# B196: any member can fill another's journal of `pay`

**Open.**

## How it showed

By reading, and then in a test of the journal. A stranger's 1,000 transactions had ids of the kind that member 0's `pay` makes. One ordinary opening stored them all,
and returned them all to be read. Nothing deletes them. They count for no payer but their own. The time and the heap that many more would take were not measured.

## Cause

The ids of `pay` and of bank files have no secret, so that a journal that is lost altogether can still recover. The journal stores whatever passes their check, and `pay` reads it all at every run.
One in 4,096 of all other transactions passes too.

## Fix

None yet. The journal could be searched by the file's payers, which would bound what a run reads, but not what is stored. To bound that, it must know whose payments it may have made.

## Cost

None.

## Tests

`JournalRecoveryTest.aStrangerCannotFillAJournalWhoseIdsAnybodyCanMake` is expected to fail.
