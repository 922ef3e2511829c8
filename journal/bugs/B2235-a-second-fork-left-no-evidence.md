# B2235: a fork in a later epoch left no evidence

Found by independent testing of lying nodes, by a model. Fixed.

Ordering forked, the members recovered, and it forked again. Executors that had not restarted kept evidence only of the first fork.

**Cause.** `ForkDetector` remembered that it had evidence, but not of which epoch.

**Fix.** It asks the store, which keeps a fork for each epoch, and it forgets the height of the last fork in a new one. `evidence` also lists two epochs' forks at one height apart.

**Cost.** None.

**Test.** `LastingEvidenceTest.aForkInEachOfTwoEpochsLeavesEvidenceOfBoth`, which failed without the fix.
The tester's script now exits with 2: it forks by copying the orderers' folders, which they have noticed since B2210's fix.
