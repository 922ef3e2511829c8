# B2471: an executor that retired keys have outvoted stays halted after the handover

**Open.** Found by reading the code, by a model, and then shown in the simulator.

An executor was cut off while f + 1 others were replaced. Their old keys signed a false root for its last height. It halted, advised a wipe, and stayed so in the new epoch until it was restarted.

**Cause.** A halt outlives the keys on whose word it rests.

**What was tried.** An outvoted executor loaded its ledger again when it entered an epoch. That was undone, since independent testing found it worse.
An executor whose state was really wrong came back too. More than 512 blocks later it took a snapshot, was not outvoted again, and said `ready` with a wrong record in its history. One changed class stood in for bad memory, and no client believed that record.

**What is left to try.** Compare the lowest frontier of a snapshot's backfill with the node's own history. By reading, a late restart of such an executor has the same hole, and that would close both.

**Test.** `FalseHistoryTest.anExecutorThatRetiredKeysOutvotedGoesOnOnceItHasTheHandover` is expected to fail.
