# B2745: a snapshot's hedges went from one silent peer to the next, and then filled the link

**Fixed.** `TransfersBesideStateSyncTest` failed when an unrelated change shifted its random numbers: two transfers took 2.06 s. Before that change the longest took 1.83 s, so the fault was already there.

**Cause.** A chunk's first hedge went to the next peer in turn, even if that peer had sent nothing for another chunk. With four silent peers in a row, four chunks timed out twice.
A second timeout asks two peers at once, outside the link's budget, so seven chunks arrived together on a link of 20 Mbit/s, and the blocks waited behind them.

**Fix.** `ChunkFetcher` asks last a peer that has yet to begin another answer.

| The test's scenario, in simulated time | Seeds | Longest transfer of each, ms | Ready, s |
|---|---|---|---|
| Before bulk fetching | 1 to 4 | 1,827, 1,336, and two under 1,300 | 17.2 to 22.4 |
| With it | 1 to 4 | 2,063, 1,521, and two under 1,300 | 16.5 to 20.3 |
| With this fix too | 1 to 8 | 1,571, 1,460, 1,324, and five under 1,300 | 17.6 to 19.7 |

**What is left.** Hedges are still outside the budget, and the budget grows while silent peers leave the link idle.

**Test.** That test, unchanged.
