# B422: an orderer's disk from before a recovery served a rival final block

Found by a reviewer who was trying to break an earlier fix.

## How it showed

In a simulated run, which was not kept, three of four orderers finalized blocks that nobody else saw, lost their disks, and were [recovered after a survey](B40-restore-from-backups.md). One of the old disks was put back 20 s later, as
a volume that was merely not mounted would be. The orderer at once served a reader the finalization of a block that had been given up. Only the manual forbade that disk.

## Cause

A final block proves itself, so an orderer serves it before it has checked its disk. A recovery with a survey is the one event after which a final block may have a rival.

## Fix

`node recover --survey` writes a random name into the data folder, and beside the vote mark (`RecoveryNote`). An orderer does not start on a database without that name, and `node report` does not read one.
A folder with no database is given the name.

The note does not outlive `mark/`. At first it was [read only when the process started](B620-an-old-disk-under-a-running-orderer.md). On a new machine, the manual's rule to destroy such disks is still all there is, like the rule that nobody lies.

## Cost

Two small files. Every backup from before such a recovery is refused, even a harmless one, and the orderer starts on an empty folder instead.

## Tests

`NodeConfigTest.anOrdererDoesNotStartOnDataFromBeforeARecoveryWithASurvey`. `CeremonyIT` starts real orderers after a survey, and has `node report` refuse a backup.
