# B676: an executor's index kept the entries of blocks that a recovery had given up

Found by a tester of earlier fixes, on real processes.

It is fixed where the executor runs the new blocks, and open where a snapshot skips them.

## How it showed

As in [B656](B656-executor-on-a-given-up-chain.md), an executor answered the survey on an empty disk and got its real one back, which the manual forbids. Its checkpoint was at height 93, and it alone had run blocks up to 114, of which the last were given up.
It became `ready` and showed no missing block, but answered `NotIndexed` for pages through those heights. As the only indexer, it left feeds with 503 `unanswered`. No answer was wrong.

## Cause

After a restart, blocks above the checkpoint run again, and the index skips a height that it holds. So it kept the old blocks' pages and accounts, and neither backfill nor replay mended them.

## Fix

Before an executor runs a final block at a height that its index holds, it compares the block's digest with the one in its stored record. If they differ, it halts and tells its operator to empty its data folder.
Two final blocks at one height differ only after a joint recovery. The node has not written or attested the new block, so a restart meets the same check.

**Still open.** An executor that is far enough behind takes a snapshot and does not run those blocks, so its index keeps the old entries. That can also happen to one that halted and is restarted later on the same data.
An index that an earlier build left in this state is not noticed either. Emptying `data/` mends all of these.
A whole fix would drop the index's pages, slices, buffer and segments from the first replaced height up. It has not been tried.

## Cost

An indexer reads one stored record for each block that it runs again after a restart. One with given-up blocks does not mend itself, and serves nothing once it has halted, even if those blocks had no entries.

## Tests

`GivenUpCheckpointTest.anIndexerHaltsBeforeItRunsABlockInPlaceOfOneThatItHasIndexed` fails without the fix, with the executor `ready`. `aSnapshotDoesNotLeaveEntriesOfGivenUpBlocksInTheIndex` shows the open part, and is marked `@KnownBug`.

## Attempts to break it

Another tester ran that case on real processes, and the indexer halted. After a later restart it was `ready` with feeds at 503, which is the open part. No healthy indexer halted through kills, old disks, a joint recovery and a lying orderer.
The first tester also saw a request for a feed stop such an executor with 65. The open part probably still allows that.
