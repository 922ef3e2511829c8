# B2154: orderers exited when they saw a fork

Found by the traitors' drill of nemesis. Fixed.

An orderer took a finalization off its own chain for a broken invariant, and exited with 70. It raised no alarm and kept no evidence, and a recovery needs its nonce.

**Fix.** The orderer now halts until the next epoch. It raises the alarm, keeps both branches as evidence, and still serves its chain, names its tip and gives its nonce.
Following the later finalization was rejected, since only the executors know which branch is saved.
If the rival blocks that it holds do not reach down to its own, it has only the alarm. Executors then have the evidence once any orderer shows them that branch.

**The drill was wrong too.** Its four liars fork by chance, and it demanded progress, which P84 does not promise after a fork. If an alarm shows one, it now demands evidence, a recovery that is not forced, and then progress.

**Test.** `RivalFinalizationTest`. Without the fix its two cases throw, each at another place.
