# B85: a payer on a snapshot of its whole disk can sign again what the feeds have not shown it

**Open.**

## How it showed

By argument, while [B10](B10-restored-gateway-journal.md) was fixed, and then in a test. A journal comes back with its marks and their change times, as on a snapshot of a disk or
a machine, or when its own files were moved aside while a copy was used. A member's folder that goes back to before it had a journal of that kind is the same case.
The brief check at its start finds what has settled. It misses a payment that is still under way, and whatever it cannot read in 5 s. A retry of those pays twice.

## Cause

Take two histories. In one the machine loses power. In the other it signs a payment, the network delays that, and the disk is rolled back. In both the journal
starts with the same bytes and sees the same ledger, so it does the same. If it signs the retry before the id window has passed, the second history pays twice.
Nor can the two signings share an id, since an id holds its time and a key has none.

## Fix

None is possible without treating every start as a restore: five minutes without payments after each kill and for each `pay`, and none at all without an indexer.
An operator who knows of the snapshot gets exactly that by deleting the journal's `mark-0` and `mark-1`, as [the manual](../../docs/gateway.md#restoring-a-journal) says.

## Cost

None.

## Tests

`JournalRecoveryTest.aSnapshotOfTheDiskDoesNotSignAgainWhatIsStillUnderWay` is expected to fail. `aSnapshotOfTheDiskIsRemindedOfWhatHasRun` is its control.
