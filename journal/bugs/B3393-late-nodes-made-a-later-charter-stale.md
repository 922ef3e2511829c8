# B3393: `charter submit` called a charter stale because its nodes were behind

**Fixed.** Found by independent testing of the fix of [B3395](B3395-an-enacted-charter-was-called-stale.md), by a model. It breaks P40 and P93.
A member's nodes had missed two charters, and it submitted the second while the other nodes were out of reach. The command exited with 1, "it is for epoch 2, but the next epoch is 1", although that charter had been enacted.

**Cause.** `stale` is the reason for a later epoch as well as for an earlier one, and the submitter's check took it as final in both cases.

**Fix.** Both of `CharterStanding`'s checks now pass through one method, which takes no `stale` from a directory that is behind the charter. The command exits with 3.

**The option that lost.** To judge by the handovers in the charter's own file would still be wrong for a file that lacks them.

**Test.** `CharterAmongReleasesTest.aCharterOfALaterEpochIsNotCalledRefused`, which failed without the fix.
