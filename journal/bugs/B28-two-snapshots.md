# B28. After three partitions every honest executor was refilling for ever

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Three partitions in a row made each honest executor take a second snapshot before it had filled the gap of the first. An hour later none was `ready`, and none gave the receipt of an old transfer, although no disk was lost.

## Cause

A second gap was merged with an open one, so a node disowned blocks that it had run and still had. And the replay of last resort waited for nine other executors to keep up, where only eight were left.

## Fix

The archive keeps a list of gaps, `ArchiveGaps`, and serves everything between them. The replay [waits for nobody](B27-replay-turns.md).

## Cost

The record of the gaps has a new layout, in disk format 5.

## Tests

`TwoSnapshotsTest`, the original case, fails without the fix.

## Attempts to break it

`GapChaosTest` gives one executor up to 15 snapshots while older results are withheld, and found nothing. A snapshot still disowned the blocks that ran during its download: [B136](B136-snapshot-disowns-blocks.md).
