# B3242: `audit` gave up on a ledger with much pruned history

**Fixed.** Found by independent testing of pruning, by a model. With every node ready, `audit` ended with "waited 30 s for block 1".

**Cause.** Pruned blocks have no finalizations, so they are proven by hashes, down from the tip. The audit counted only a replayed block or a fetched batch as progress, and the first walk down delivers neither. The walk over an ended epoch's headers had the same fault, on any ledger.

**Fix.** Both walks lower a `FinalAnchors`, which now reports each step, so no walk can be left out. The audit counts a step as progress, and prints the height that it has reached. Each step is proven and lower than the last, so a liar cannot keep an audit waiting for ever.

The report's lead was that an orderer which has kept pruned blocks can end each read of the packs by sending one block, after which the walk waited for 4 s of silence. A walk that a short segment has interrupted now goes on at once. That change has no test of its own.

**Cost.** None. The first walk still takes one round trip for each stripe, which is about 7,500 for each pruned day.

**Test.** `ReplayOfOldBlocksTest`, for both walks.
