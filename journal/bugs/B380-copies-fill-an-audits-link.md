# B380: copies of blocks and pieces filled an audit's slow link

Found by a developer, while fixing another bug.

## How it showed

It was found by looking for the pattern of [B325](B325-copies-of-pages-fill-a-slow-link.md). In the simulator, an audit whose link needed 20 s for its pieces asked for 382 s of them.
One whose link needed 2 s for a segment took 32 s for two segments, and an audit gives up after 30 s without a block.

## Cause

The audit used the waits of a node. `PieceFetcher` asked every holder again after 2 s at the latest, and `ChainFollower` asked more orderers for the same megabyte after 0.3 s.

## Fix

An audit's wait for pieces follows the median holder's time up to a minute, and it waits at least 4 s for blocks and 2 s for headers. It repeats a request at once when its link comes up.
The two cases now take 20 s and 4.4 s of the link.

Nodes keep their waits, on which the bound on the wait rests. By arithmetic those suit links of 100 Mbit/s and more, and [a node should have a gigabit](../../docs/operations.md#sizing).

## Cost

An orderer that is silent or slow costs an audit up to 4 s when its turn comes, where it cost 0.3 s. Below 2 Mbit/s a full segment still brings copies.

## Tests

`ReplayOnASlowLinkTest`, whose two cases fail without the fix.
