# B57. Serving pieces had no total, and false acknowledgements went unblamed

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

Both were found by reading. All the faulty together could draw 336 MB/s from one storage node. Twenty holders could keep 69,000 invented batches at an orderer, which took up to 150 MiB, and 22 to 33 ms after each final block.

## Cause

`PieceReadQueue` had a rate for each reader and none for all. `AcknowledgementPool` never checked a header, and walked through all its entries to find the few that a block had settled.

## Fix

Executors, storage nodes and members each have a total of their own: 64, 96 and 24 MB/s (`PieceReadRates`). So no kind can take from another. Once a total is used up, it is split evenly among those that are reading.

An honest holder checks every header that it acknowledges. So once a holder has over 256 batches at an orderer that at most a third of storage has acknowledged, the orderer checks one header, drawn at random, of each further
acknowledgement. One false header has the holder blamed, its places emptied and its acknowledgements ignored for four batch lifetimes. Pruning now visits only what was ordered or has expired.

## Cost

Many honest readers at once get less than they did: with 13 executors reading, each has 4.9 MB/s from one node, and with 59 storage nodes 1.6. An acknowledgement of a holder that is over the threshold costs one signature check on the main thread,
which lying lanes can bring about for all 40 honest holders. The pool has one more index.

A holder is not blamed for its first 256 false headers. Nor is it for headers that a lying lane has truly signed, since an honest holder may have been sent those. They stay bounded by the 64 places of each holder and lane.

## Tests

`ServingTotalTest` and `FalseAcknowledgementsTest` fail without the fix. They also show that a reader within its share is not refused, and that an honest holder of scattered batches is not blamed. The time of pruning was not measured again.
In the simulator's `flood`, a holder that acknowledges `phantoms` is now soon ignored, so it cannot also `bloat`. That attack needs its variant alone, and `AcknowledgementTest` covers it.

## Attempts to break it

- **The repairers' total** was first 72 MB/s, which was too little: see [B297](B297-repairers-total.md).
- **A wiped node among greedy readers.** In the simulator, scripted holders gave it only an even share, and nineteen refused it. It became `ready` under 36 MB/s with 1.8 MB/s from each of 40 holders, or 3.4 from each of 20, and under 20 MB/s with 1.8 from each of 20.
- **A wiped executor** was not run. Thirteen greedy executors leave each 4.9 MB/s from a node, so twenty honest holders give it 98 MB/s, against the 20 MB/s of 40,000 transfers.
- **Blaming an honest holder.** No way was found by reading. The orderer checks a header by the same function as the holder did, which uses no clock and no state. Single and joint checks of signatures share one rule, and an acknowledgement counts only over its holder's own link.

A second reader found `ServingTotalTest` as strict as before. Its first cases lost only a mark.
