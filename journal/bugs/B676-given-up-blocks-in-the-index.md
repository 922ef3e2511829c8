# B676: an executor's index kept the entries of blocks that a recovery had given up

Found by a tester of earlier fixes, on real processes.

## How it showed

As in [B656](B656-executor-on-a-given-up-chain.md), an executor answered the survey on an empty disk and got its real one back, which the manual forbids. Its checkpoint was at height 93, and it alone had run blocks up to 114, of which the last were given up.
It became `ready` and showed no missing block, but answered `NotIndexed` for pages through those heights. As the only indexer, it left feeds with 503 `unanswered`. No answer was wrong.

## Cause

After a restart, blocks above the checkpoint run again, and the index skips a height that it holds. So it kept the old blocks' pages and accounts, and neither backfill nor replay mended them.

## Fix

With [the echo](../echo.md), a block is indexed only once it is confirmed, and a recovery gives up no confirmed block. A first fix compared each block with the stored
record and halted, which missed blocks that a snapshot skipped. It is deleted. An index that 0.2.0 left in this state [raises an alert](B2355-given-up-entries-at-an-empty-block.md); emptying `data/` mends it.

## Cost

That of the echo.

## Tests

`ForkTest.aDiskWithGivenUpBlocksLeavesNothingOfThemInTheRootsTheIndexOrTheEvidence`, with and without a snapshot.

## Attempts to break it

These were against the first fix. Another tester ran that case on real processes, and the indexer halted. After a later restart it was `ready` with feeds at 503, which that fix left open. No healthy indexer halted through kills, old disks, a joint recovery and a lying orderer.
The first tester also saw a request for a feed stop such an executor with 65.
