# B620: a running orderer took up its disk from before a recovery

Found by a tester of the operator's tools, on real processes.

## How it showed

Four orderers finalized idle blocks that no other layer saw, lost their disks, and were recovered after a survey. One ran on a bare mount point, and its volume then came back under it.
It served a block that had been given up as final, and ended with 70 once it heard a peer. A storage node that stored that block never caught up, and blamed honest orderers. No saved transfer was lost.

## Cause

The note of [B422](B422-disk-from-before-a-recovery.md) was read only when the process started. A running node also takes up a folder that is mounted in place of its own.

## Fix

The checks of `RecoveryNote` precede every incarnation. If they fail, the orderer halts with the same sentence, and resumes once its own data is back.

## Cost

Three small files are read for each incarnation.

## Tests

`InterruptedRecoveryTest.aRunningOrdererDoesNotTakeUpDataFromBeforeTheRecoveryButResumesOnItsOwn` fails without the fix.

## Attempts to break it

In the tester's case, run again, the orderer halted and the storage node became `ready`. Another of the tester's cases showed a flaw in the first form of the fix: see [B622](B622-deleted-files-under-a-node.md).
