# B525: a node left out of a survey a block that it had seen final

Found by a tester of the ordering fixes, by reading.

## How it showed

In the simulator every storage node and executor was served blocks under the finalization of a later one, with a bridge of headers between. Three of four orderers then lost that later block.
[The survey](B40-restore-from-backups.md) passed, so another block would have taken a height that those nodes had seen final. With [B510](B510-named-block-passed-over.md), the blocks that they had run could be replaced too.

The tester feared a lost transfer as well. That did not show: executors seal only a block that has its own finalization, and the transfer in the bridged blocks was not saved.

## Cause

`ChainFollower` remembered the finalized header of a detached segment, but of a bridged one only the last block.

## Fix

It remembers the finalized header of every segment that it has verified, and names the highest.

## Cost

The survey now refuses in this case, as it does whenever a node has seen a final block that no orderer holds.

## Tests

`RestoredOrderersTest.itIsRefusedIfALostBlockWasSeenFinalAtTheEndOfABridge` failed before the fix.

## Attempts to break it

By reading only. The header is kept in memory, so a node that restarts names a lower block. B510's rule keeps that one.
