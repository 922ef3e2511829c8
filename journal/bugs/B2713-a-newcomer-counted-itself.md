# B2713: a restarted newcomer to ordering was ready below the tip

**Fixed.** One of 3,000 new seeds showed it: `./granary sim --seed 304574487` on d21de96e.

**Symptom.** An orderer said `ready` at height 91, though the tip was 94 when it started.

**Cause.** It was a newcomer. A restarted orderer waits for one answer less than a quorum, because it is one of the quorum itself. A newcomer has no seat, yet it counted itself too.
Of four orderers it heard only the two that were three blocks behind. It casts no vote, so no vote was at risk, but it could have signed *ready* for its charter a little early.

**Fix.** `RollbackCheck` counts the node itself only if it has a seat. No other count of a quorum subtracts one for the node itself.

**Test.** `ChangingOrderersTest.aRestartedNewcomerIsReadyOnlyOnceAWholeQuorumHasNamedTheTip` fails without the fix.
