# B197: the commands' floor went back with a restore

Found by a reviewer who was trying to break an earlier fix.

## How it showed

By reading, and then in a test of the file alone. The floor was raised to 9, a copy from when it was 5 was put back, and 5 was believed. A lagging or lying executor could then have
`balance` answered from a seal up to 30 s old, below a transfer that the folder saw saved. No run has shown such a read from a real executor.

## Cause

`DIR/floor` was a bare number, and nothing told it from a copy. [B167](B167-restored-read-floor.md) covers only the gateway.

## Fix

The floor is also noted in the [machine's memory](B85-snapshot-of-a-payers-disk.md), under the folder's path and its genesis, and the higher of the two counts. If the machine has no note, the floor is in doubt:
a read first waits for a seal that is later than the start of the doubt by the id skew, as in [B167](B167-restored-read-floor.md). A missing file is in doubt too, unless the folder is known to be new, as in B85.

## Cost

The first read after a reboot, in a new container or in a moved folder waits about 5 s, and every read does where `/dev/shm` cannot be written. If a whole local network is put back to an older copy,
its folder's reads wait until the ledger is as high again as they have seen it, or until the next boot.

## Tests

`RememberedFloorTest.aRestoredFileDoesNotLowerTheFloor` was expected to fail, and now passes. Two more cases there have the doubt, and
`RestoredJournalsIT.aFolderThatWasRestoredElsewhereReadsOnlyUnderASealFromAfterTheRestore` has the wait, on real processes.

## Attempts to break it

A note that root had made counted for nobody ([B301](B301-roots-note-counts-for-nobody.md)). A real local network was stopped, moved and resumed, and then read and paid as before. A snapshot of the machine's memory takes the note back too, which is B85.
