# B2471: an executor that retired keys had outvoted stayed halted after the handover

**Fixed.** Found by reading the code, by a model, and then shown in the simulator.

An executor was cut off while f + 1 others were replaced. Their old keys signed a false root for its last height. It halted, advised a wipe, and stayed so in the new epoch until it was restarted.

**Cause.** A halt outlived the keys on whose word it rested.

**Fix.** An outvoted executor loads its ledger again when it enters an epoch, as a restart would have it do.
That was once undone, since independent testing showed that an executor which was really wrong came back too. It now halts again: see [B2520](B2520-a-wrong-history-said-ready.md).

**Cost.** An executor whose state is really wrong runs once more after each handover, until it finds that out.

**Test.** `FalseHistoryTest.anExecutorThatRetiredKeysOutvotedGoesOnOnceItHasTheHandover` failed without the fix.
