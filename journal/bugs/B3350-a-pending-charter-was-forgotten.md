# B3350: a charter that `submit` called pending was forgotten

**Fixed.** Found by independent testing of the core, by a model, which traced the unexplained seed 2000395 of c653abc9e to it and then showed it on real processes. If all nodes were killed just after they had answered, the charter was never enacted, against P93.

**Cause.** A node answered before it had begun to store its directory.

**Fix.** `AmendmentPool` answers a charter that it has taken only from the synced directory. Refusals are still answered at once.

**Cost.** The answer waits for one sync.

**Test.** `PendingIsDurableTest`.
