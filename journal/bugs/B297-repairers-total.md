# B297. The repairers' total was below the chain's pace

Found by a reviewer who was trying to break an earlier fix.

## How it showed

Twenty honest storage nodes asked one holder for a piece of each of 72 full batches a second, beside twenty greedy ones. Within 8 s it refused the honest ones.
That is the load when lying lanes fill the ledger and send to a bare quorum, and the honest repairers would then fall behind for as long as it lasted.

## Cause

The total of [B57](B57-totals-and-false-acknowledgements.md), 72 MB/s, was exactly forty shares of the pieces' bytes. It left out the 1 KiB that each request is charged, and had no slack.

## Fix

The total is 96 MB/s. A share is then 2.4 MB/s, against the 1.9 that is needed.

## Cost

Faulty storage nodes can draw 24 MB/s more from each node. With batches under about 60 KB on average, at the full 36 MB/s, the charge for requests would still use up the slack.

## Tests

`ServingTotalTest.twentyRepairersKeepTheChainsPaceBesideTwentyGreedyOnes` fails without the fix.
