# B3391: a holder's read of a stripe that was given up never ended

**Fixed.** Found by reading, in independent testing of storage after recoveries, by a model. It was then shown in the simulator, and not on real processes.

**How it showed.** A holder reads one stripe at a time back from its peers, before it lets anybody prune. A forced recovery can give up the stripe that it is reading.
Once nobody had that stripe, the holder would read nothing back until it restarted. With more than f such holders, pruning stopped. Nothing was lost.

**Cause.** A new epoch voided the result of the read, but did not end it.

**Fix.** A new epoch ends the read. That costs nothing, since its result was already thrown away.

**Test.** `PrunedVolumesTest.aReadThatNeverEndsHoldsUpPruningOnlyUntilTheNextEpoch`. It withholds the stripe and enacts a charter, in place of a recovery.
