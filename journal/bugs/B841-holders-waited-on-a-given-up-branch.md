# B841: after a recovery, holders waited until the new chain was as high as the one given up

Found by reading, and then on real processes.

## How it showed

The executors were killed 25 s before the orderers lost their disks. After `node recover`, no transfer was saved for 27 s. The pause was as long as the executors' outage, and the holders said `ready` throughout.

## Cause

Followers ranked final blocks by height. A holder noticed another branch only in the block above its head, and then signed again only once it had followed as many blocks as before.
It also blamed an honest orderer for a block that did not fit.

## Fix

Final blocks are ranked by time, which rises with height along one chain. A later tip that is no higher shows that the head was replaced, and a holder signs again once it has passed the time that it had reached.
Views would not do, since two recoveries from emptied disks may start at the same one. The sender of a true rival block is not blamed.

## Tests

`GivenUpBranchTest.holdersLeaveIt…` gives up two minutes of blocks.

The fix at first skipped a tip that was higher but not later, so its forger was no longer named. `FalseHeightTest` showed that, and such a tip is checked again.
