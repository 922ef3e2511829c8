# B2120: recovering from a fork made every orderer exit

Found by independent testing of epochs and recovery, by a model. Fixed.

Orderers held a losing branch that ended below the new opening block, after a fork or from a backup that was made during a recovery. Four seconds after entering they exited with 65. The fork had raised no alarm either.

**Cause.** The lost blocks stayed below a gap, which moved down by one block for each round trip. The scrubber met them first, and took them for corruption.
Executors compared only a rival's next block with their logs, and a lower branch has none.

**Fix.**

- A block that a handover rules out reads as absent to the scrubber and to whoever is served.
- The scrubber never stops a node for what it finds below a gap, where two branches may meet while it reads.
- A gap that reaches a rival takes in up to a megabyte of blocks that cannot be ancestors, with any file that holds one. Dropping everything below the gap was rejected: it may be the last copy of true history.
- Executors compare every tip that an orderer names with their logs, and keep both finalizations.

[B2231](B2231-a-given-up-block-was-served.md) covers a lost block that is both lower and older than the base.

**Cost.** An executor may read one block for each orderer in a tick.

**Tests.** `LostBranchBelowAGapTest`, and `ForkTest.aBranchThatStaysBelowTheLogsRaisesTheAlarmAndLeavesEvidence`. All three cases fail without the fix.
