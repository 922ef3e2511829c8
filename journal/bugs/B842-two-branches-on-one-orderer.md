# B842: a recovery after a fork joined two branches on the orderers' disks

Found by reading, and then on real processes.

## How it showed

An executor returned after a survey with later blocks, so the orderers went on along a rival branch. The operators fenced them and recovered again, as the manual says. Within seconds all four exited with 65,
"the blocks from height 1 do not verify as finalized". Another recovery would have kept the same blocks.

## Cause

A recovery keeps an orderer's blocks below the base, and leaves a gap between. Nothing checked that the lowest block of a filled gap follows the block below it.
A peer's rival block at the top of a gap also threw an exception, so one orderer could have stopped the others.

## Fix

If the block below does not fit, it is deleted, and the gap moves down until the chains meet. A segment fills a gap only if it holds the parent of the block above.
Keeping nothing at a recovery would be simpler, but would delete whole chains that are nearly always right.

## Tests

`GivenUpBranchTest.aSecondRecovery…` has the rival branch end below the base, above it, and both. A wiped holder must then follow each orderer from block 0.
