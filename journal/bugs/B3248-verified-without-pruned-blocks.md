# B3248: a holder that had stopped packing stayed verified

**Fixed.** Found on real processes by independent testing of pruning and disasters, by a model.

**How it showed.** A holder's disk had room for its database, but not for a pack. The others packed on, and the orderers deleted those blocks. The holder had no share of them, and `status --confirm` counted it.

**Cause.** `verified` demanded packs only up to the height at which the node had last become complete, and that does not move while it runs.

**Fix.** It also demands the packs of all volumes that may have been pruned, by the node's own floor or by its peers' notices. The node stays `ready`, since it has every piece.
Counting those volumes as lacking would have made it `refilling`, and so taken a holder that merely packs late for a faulty one.

**Cost.** A holder whose packing lags by more than `--keep` is not `verified` until it has caught up.

**Tests.** `PrunedVolumesTest.aHolderThatStopsPackingIsNotVerifiedOnceTheOthersHavePruned`, and the planted bug `verified-without-pruned-blocks`.
