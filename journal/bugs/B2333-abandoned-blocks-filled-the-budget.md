# B2333: abandoned blocks filled the budget for early fetches

**Fixed.** Found by reading the code, by a model, and then shown by a test. It was not shown on real processes.

After four full blocks that were notarized and abandoned, executors fetched nothing of the next notarized one. That is what [B666](B666-a-backlog-behind-silent-holders.md) left. The longer wait that follows was not measured.

**Cause.** A batch kept its part of the budget for a batch's lifetime, unless it was ordered.

**Fix.** When the budget is full, the batches of notarized blocks that the chain has passed give way, the oldest first.

**Cost.** Such a batch is fetched again if it is ordered after all. Executors may now check every abandoned block, and not only four in a batch's lifetime.

**Test.** `EarlyFetchTest.abandonedBlocksLeaveRoomForTheNextNotarizedOne` failed without the fix.
