# B9: a long run of blocks without a finalization could never be served

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

While fewer than a quorum vote to finalize, blocks are still notarized, ten a second. After about 30,000 of them one finalization committed the run,
and the orderers said `ready`. No executor, storage node, auditor or empty orderer ever got past its first block, and no restart helped.

## Cause

A segment had to carry every header from its last block to a finalization, and at most 20,000 fitted. Beyond that the orderer was silent. Nothing
bounds the distance between finalizations, and nothing can, since only a new block can end a run.

## Fix

The proof no longer has to fit in one message. An orderer always answers with the blocks and the nearest finalization. If the bridge is too long, it
sends the finalized header alone, and the segment is *detached*.

- An orderer that refills needs nothing more. It fills from the top down, so the block above its gap proves the segment.
- Every other reader walks down from the finalization in pages of headers (`HeadersRequest`), and keeps at most about 5,000 as anchors (`FinalAnchors`).
  It takes detached blocks only up to an anchor. `ChainFollower` does this for executors, storage nodes and the audit, and `SegmentSearch` for the console.
- Each page is asked of the next orderer in turn, and what is proven is never given up, so a liar costs one timeout in each lap. The reader goes on asking
  for blocks meanwhile, so a liar gains nothing by naming a finalization that is further away than need be.
- The scrubber checks a detached slice against the block above it, and its pass ends only at the head.

A seal still needs a block with a finalization of its own. The run's last block has one, and the results of the others are proven under later seals.

## Cost

Two new messages. Below a distant finalization a reader fetches the headers before the blocks: once for a run of up to 65,536 blocks, and less than three
times for the 300,000 that were tested. The orderer reads whole blocks for them, within the same rate limits. A reader's anchors take about 1 MB.
Bridges are now at most 1,024 headers, so a shorter run is no longer read again for every segment.

## Tests

- `LongRunServedTest` starts from the disks that a run of 31,000 blocks leaves. A follower and a wiped orderer must get past it.
- `LongRunReplayTest` does so with real storage nodes, executors and the audit, and saves a transfer.
- `DistantFinalizationTest` has six lies against a follower's walk, false blocks against a refill, and an altered block for the scrubber.
- `FinalAnchorsTest` bounds the memory and the repeated work, and `SegmentSearchTest` covers the console.

The first two failed before the fix. 200 chaos runs also passed on a copy whose orderers detached segments wherever they could.
The case that plays all 52 minutes of the run takes over an hour, and was not run again. Nothing was run with real processes.

## Attempts to break it

A second reader found nothing, by reading alone. A detached segment with false heights, or with blocks beyond its anchor or gap, is cut and must end on a proven hash. A true finalization of another block is stored only
under that block's own height, and executors take it only for the block that it names. A liar that names a far finalization cannot displace a nearer anchor, and one that sends a block at a time is dropped as slow.
