# Rules that close a hole

Each of these answers an attack that was found on paper, and each has a planted bug.

| Rule | Guarded by |
|---|---|
| An id is remembered until its own window ends, whenever it ran | `LedgerTest.idIsRememberedToTheLastMillisecondOfItsOwnWindowWhereverThatFallsInABucket` |
| A late retry gets the old receipt; only executors that hold the whole window may sign that nothing ran | `AnswersTest.retryGetsTheSamePlaceWhilePendingWhenDoneAndAfterTheWindow`, `fourFalseAbsencesExpireNothing`; `CatchUpTest.nodeWithoutOlderResultsIsNotReadyAndSignsNoAbsenceForThem` |
| A restored window of payment keys reaches back to its last millisecond, and a peer's page of a key log is checked | `KeyLogRecoveryTest` |
| A refusal uses a claim's first key and no guard, and an old header admits no claim | `ClaimRulesTest`, `ClaimVerdictsTest` |
| A checked signature vouches only for the same bytes, and an inner node cannot pass for a leaf | `BatchVerifierTest.aForgedSignatureDoesNotPassBehindATrueOneOnTheSameRoot`; `MerkleTreeTest.twoChildrenCannotPassForALeaf` |
| A batch's name covers its whole header | `ExpiryTest.theSameBytesUnderAnotherHeaderExpireWithoutTakingTheOrderedPiece` |
| A header counts only over its owner's link, and only if it is signed | `HoldingTest.aMembersTrueHeaderCountsOnlyOverThatMembersLink`, `aForgedHeaderInATicksJointCheckSpoilsNoOtherLanesBatch` |
| Nothing is acknowledged before it is synced, also across a restart | `HoldingTest.aPieceIsDurableBeforeItsSignatureLeavesHoweverOftenItIsSent`, `aNewLifeOnASlowDiskSignsForNothingThatItHasNotSynced` |
| Each lane has its own quota at a holder, and junk holds its places for a whole lifetime | `FloodingTest.floodersGetTheirOwnPlacesAndDelayNoOtherLane`, `junkHoldsItsPlacesAWholeLifetimeHoweverSoonItSaysThatItExpires`, `aRestartFreesNoPlaceAndAnOrderedBatchFreesOne`, `thinBatchesAreHeldToTwelveASecondEvenWhenTheyAreOrdered` |
| A lane has one place in each acknowledgement, and a certificate has a size limit | `FloodingTest.aLaneHasOnePlaceInEachAcknowledgementAndATicksLanesShareOne`; `CertificateBuilderTest.itNeverOutgrowsWhatVotersAccept` |
| A void batch suspends its lane once a holder has checked it, and no number of false reports does | `SuspensionTest`, `SuccessiveAccusersTest`, `SuccessiveAttacksTest` |
| Lost pieces and acknowledgements are sent again, and a holder gets one piece for one offer | `OwnLaneTest.lostPiecesAreOfferedAgainAfterOneDeadlineAndOnlyThoseThatAreLackingAreSent`, `aHolderGetsOnePieceForOneOfferHoweverOftenItAsks`; `DispersalTest.lostAcknowledgementsAreSentAgainUntilTheBatchIsOrdered` |
| A failed disperser or a hiding executor costs one deadline | `FailOverTest.aFailedDisperserCostsOneDeadlineAndExactlyOneCopy`, `anExecutorThatHidesAllOrPartOfAParcelCostsOneDeadline`; `WholeLedgerTest` |
| A client makes one copy, and another only after expiry, so an outage sets off no flood of retries | `FailOverTest.anotherCopyIsMadeOnlyWhenTheChainHasPassedTheLastOnesExpiry`, `resultsThatComeSlowerThanTheLoadAreNotAskedForAgain`; `WaitUnderFaultsTest.savingResumesSoonAfterAnOutageOfOrderingWhichDispersesAtMostTwiceTheBytes` |
| A member whose own lane fails goes back to its disperser, whatever the holders say | `WayBackTest`, `CrowdedLaneTest`, `PartlySuspendedLaneTest` |
| Any number of processes share a member's lane, and twenty holders cannot slow it | `CrowdedLaneTest.aMembersProcessesShareItsLaneWhileItsDisperserStaysDown`, `LaneShareTest` |
| A member's own lane works with a wrong clock, an invalid transaction, or up to three processes | `WrongClocksTest`; `OwnLaneTest.anInvalidTransactionIsCalledInvalidAndVoidsNothing`, `twoProcessesOfOneMemberShareItsLane`, `threeReplicasShareItWithinTheBound` |
| Voters refuse a block that overdraws or misstates the reservations, and the spare is shared equally | `ReservationTest.blockThatOverdrawsTheSpareIsRefused`, `blockThatMisstatesAClosingLevelIsRefused`, `theSpareIsSharedEquallyAndMembersWithinTheirReservationsDoNotWaitForIt` |
| The block's time, and no clock, decides whether a certificate has expired | `BadProposalTest.blockTimePastTheExpiryAlthoughTheVotersClockIsNot`; `BatchChecksTest.certificateCountsOnlyInABlockWithinItsLife` |
| A wiped holder is not ready while a batch that it acknowledged earlier can still be ordered | `RecoveryTest.aWipedNodeIsNotReadyWhileAHeldBackCertificateCanStillBeOrdered` |
| Byzantine leaders alone cannot stretch a view's deadline, it shrinks again, and nobody leads twice within f + 1 views | `BadLeaderTest.tenLeadersInARowThatStallCostOneDeadlineEachAndCannotStretchIt`; `ViewDeadlineTest.slowNetworkStretchesItAndItShrinksWithinALapOfRecovery`; `MeasuredDelayTest`; `GenesisTest.nobodyLeadsTwiceWithinOneViewMoreThanThereAreFaults` |
| A node that timed out may still notarize the view | `SimplexPitfallsTest.nodeMayStillNotarizeAViewThatItTimedOut` |
| A pruned vote, or one from before the last fence, proves no loss | `RollbackCheckTest.liarCannotFenceANodeWithAVoteThatWasPrunedOrForged`, `liarCannotFenceANodeAgainWithAVoteFromBeforeItsLastFence` |
| A wiped orderer is not ready without the whole chain | `DiskLossTest.wipedNodeVotesOnceItHasTheRecentBlocksButIsNotReadyWithoutTheRest`, `wipingEveryOrdererInTurnErasesNoHistory` |
| No block runs on a snapshot before its id window is there | `CatchUpTest.noBlockRunsOnASnapshotWhoseIdWindowIsMissing`, `transferResentAfterASnapshotIsNotPaidTwice` |
| Executors attest every height, checkpoint in one write, and serve a sealed height that they have passed | `AttestationTest.everyHeightIsAttestedAndReportedToTheOtherLayers`; `CatchUpTest.powerCutAsSoonAsACheckpointIsDurableLosesNoId`, `peersServeOneHeightAlthoughTheyHaveRunPastIt`; `ClientLimitsTest.readIsProvenUnderASealThatArrivesAfterTheLedgerHasRunPastIt` |
| Back-pressure takes the spare first, and a minority of executors can neither cause it nor lift it | `BackPressureTest.stalledExecutionStopsTheSpareFirstAndTheReservationsAfterIt`, `fourExecutorsThatClaimToBeBehindSlowNobody`, `fourExecutorsThatClaimToBeAheadCannotLiftIt` |
| Voters enforce back-pressure, and no lane can fill a member's own window | `LyingLeaderBackPressureTest`; `BackPressureTest.aMemberKeepsItsOwnWindowWhenOthersHaveFilledTheSharedOne`, `executorsThatFlatterALeaderCannotMakeItsReservedBatchesFail` |
