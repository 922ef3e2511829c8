# B3395: `charter submit` called an enacted charter stale

**Fixed.** Found by independent testing of [B3244's fix](B3244-a-refused-charter-was-enacted.md), by a model. Release 0.5.0 has it too. It breaks P40 and P93, and nobody lies.

One member's three nodes missed a charter's enactment, and came back while the others were out of reach. That member submitted a rival that lapses later, and then the first charter. `submit` exited with 1, and said that nothing had changed.

**Cause.** The submitter's own check took "a later charter is pending" as final. But that only keeps a node from taking the charter now. Others may have enacted it already.
A lapse had the same gap: f + 1 nodes of any layer could confirm it, and all of them might have missed the enactment.

**Fix.** A pending rival is no longer a reason in that check, so the command exits with 3 until one of the two has begun the epoch. A lapse counts only if a quorum of the orderers confirm it.

**What is left.** A quorum of orderers that voted for the enacting block, and have learned nothing since, would still confirm a lapse after the deadline. That needs ordering to stand still from then on, and the submitter to reach no node that has the handover. It was not tried.

**Cost.** An overtaken charter gives 3 where it gave 1. So does a lapsed one, while fewer than a quorum of the orderers answer.

**Tests.** `CharterAmongReleasesTest.anOvertakenCharterIsNotCalledRefused` replaces a test that pinned the wrong answer, and `aLapseIsNotFinalOnTheWordOfFewerOrderersThanAQuorum` is new. Both failed without the fix.
