# B2410: an orderer lost blocks if a recovery came just as it filed them

**Fixed.** Found by the chaos seeds 100310, 102690 and 103152 of `34b7ffae`.

## How it showed

After a recovery, an orderer said that it was complete, and lacked the blocks from the start of the base's volume up to the base. Leavers delete their copies on that word.

## Cause

An orderer files a volume in one write, which lists the file and deletes its rows. That write waits up to 250 ms for the next sync, and reads do not see it meanwhile.
A recovery in that time found the volume unlisted, and so kept its rows up to the base, and opened no gap. The first write then deleted those rows, and the recovery's removed the file.
The removal of a fork's losing blocks asked the disk in the same way.

## Fix

`FinalizedChain` is told when a volume is filed, and gives up the whole of it whether or not the disk shows that yet. It costs nothing.

## Test

`RecoveryWhileFilingTest`, all of whose seeds failed before. No test has the race with a fork's losing blocks.
