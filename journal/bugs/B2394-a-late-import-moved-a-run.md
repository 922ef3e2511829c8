# B2394: a late import between two first tries of an old run let both pay

**Fixed.** Found by reading the code, by a model.

[B823](B823-old-runs-imported-late-or-in-part.md) assumed that the first upgrade finds every run that has an outcome. It skips refusals that did not use their id, such as `wrong-key`, which a journal may bring later.
One `pay` could then choose the run's keys before that import, and another after it. If the first one's opening arrived last, the run moved to its keys, and every row was owed again.

The keys that were opened first on the ledger now stand. That costs one more look-up in the cache.

Test: `RacingRuns.aLateImportBetweenTwoFirstTriesOfAnOldRunPaysOnce`. It writes the import's note and the late opening itself, since the window is one block wide. The race was not seen between real processes.
