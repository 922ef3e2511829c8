# B2236: an executor signed false roots, and nothing convicted it

Found by independent testing of lying nodes, by a model, which read it. Shown only in the simulator. Fixed.

If a charter replaced a witness of the first false root, that evidence became historic. Later false roots left none, so nothing convicted the liar.

**Cause.** A node kept one item of each kind against a key, even if that item no longer convicted it.

**Fix.** False roots are kept for each epoch, as forks are. No other kind can become historic.

**Cost.** One more small item for each liar and epoch.

**Test.** `LastingEvidenceTest.falseRootsInEachOfTwoEpochsLeaveEvidenceOfBoth`, which failed without the fix. The tester's script passes with it.
