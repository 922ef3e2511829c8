# B2601: retired orderers' keys raised a fork alarm at executors that had the handover

**Fixed.** Found on real processes by independent testing with lying nodes, by a model. It broke P95 and P77.

One lying executor echoed an invented block at an old height. When asked, it showed a block of the first epoch that three retired orderers' keys had finalized. Every honest executor reported a fork, and kept evidence.

**Cause.** `ForkDetector` ignored an ended epoch's block if an orderer named it as its tip, or if a recovery had given it up, but not otherwise.

**Fix.** One rule replaces both: only a block on which the present epoch votes can show a fork.

**Cost.** A true fork that an executor first learns of after its epoch has ended raises no alarm there. It cannot be told from this forgery. Executors that see both branches within the epoch raise it as before.

**Test.** `FalseHistoryTest.aLyingExecutorRaisesNoAlarmWithABlockOfTheEndedEpoch` failed without the fix.
