# Planted bugs

A check that has never failed may be unable to. `scripts/plant-bugs` plants each bug of `scripts/planted-bugs` in a scratch
copy of one source file, runs the test that should guard it, and runs storms from seed 1 until one fails. "No progress"
means that something the storm waited for never came. Seeds shift with any change to a machine, so these are one day's.

## The latest results, for 0.5.0

All 258 bugs were planted on `c368e5e9d` with `SEEDS=0`, so with no chaos run. 252 failed a named test, one no longer applied, and [five survived](replaced-tests.md#five-planted-bugs-that-their-tests-no-longer-caught).
Those six are now caught. Thirteen were added for rules that had none: two for tickets, four for returns, two for `ready` and `verified`, one for an archiver's old transactions, two for reading the packs, and two for [B3150](bugs/B3150-holders-replaced-before-packing.md).
On `1de86810d`, the 73 others that were new, or whose file or test had changed, were planted again. One more no longer applied, and is mended. One that came later was planted on `7d555eddc`. So each of the 274 fails a named test.

The control with no bug planted was not run to its end. CI runs the same tests, but does not notice a planted bug that no longer applies.
These rules have no planted bug: that a holder's or an archiver's notice lapses, and that a holder reads a stripe back before it vouches.

## The results for 0.4.0

All 195 bugs were planted with `SEEDS=0`, so with no chaos run. None was stale, and all but five failed a named test. Those five were
then given 200 chaos runs, and a test that catches each. No production code was changed for them, and no test was loosened.

| Bug | First chaos run that fails | Why no named test failed | Now caught by |
|---|---|---|---|
| checkpoint-not-atomic | seed 36, `RightAnswers` | The test cut the power once, at a moment that had nothing to do with a checkpoint | `CatchUpTest.powerCutAsSoonAsACheckpointIsDurableLosesNoId` |
| inner-nodes-hash-as-leaves | seed 1, `FairBlame` | A tree now hashes a level at once, without the `join` in which the bug lies. The test now tries both | `MerkleTreeTest.twoChildrenCannotPassForALeaf` |
| piece-listed-early | seed 4, `KeptPieces` | It named none, and the older test of a last millisecond misses it | `ExpiryTest.aPieceThatIsOrderedInItsLastMillisecondNeverLeavesTheDisk` |
| idle-client-gets-no-seal | none in 200 | The test always idled for 5,130 ms, and an idle block's seal came some 35 ms later. The new one varies that time | `OwnLaneTest.anIdleMemberWaitsForNoBlockWheneverItPays`, `ClientLimitsTest.firstWatchBringsASealWithoutWaitingForABlock` |
| ordered-piece-filed-as-unordered | none in 200 | Since d9a5e643 a holder stores a waiting piece before it follows the block that orders it, so two guards stop this. The plant now removes both | `ExpiryTest.aPieceWhoseBatchIsOrderedWhileItWaitsForTheTickStays`, unchanged |

The last one's old plant still makes a holder keep a piece that has expired. It is now `passed-piece-kept`, which
`ExpiryTest.aPieceWhoseExpiryPassesWhileItWaitsForTheTickIsNotKept` catches.

The control had failed too. The runner started in the root, where two tests did not find their vectors, so `retired-keys-answer-first` and
`seal-beyond-its-epoch` only seemed caught. It now starts in a module's folder. Both are caught, and with no bug planted every named test passed. A rebuild disturbed that run, so 31 of them passed only in a second. On `0f944d44` they all passed in one run.
Only these ten and the control were run again. The tables below are older.

## Across the layers and the client (100 storms each)

| Bug | First storm that fails | Named tests that fail |
|---|---|---|
| (no bug) | none in 100 | none |
| batch-named-by-root | seed 2, `OrderedCertificates` | `ExpiryTest.theSameBytesUnderAnotherHeaderExpireWithoutTakingTheOrderedPiece` |
| certificate-outside-its-life | seed 5, `OrderedCertificates` | `BadProposalTest.blockTimePastTheExpiryAlthoughTheVotersClockIsNot` |
| certificates-unchecked | seed 5, `OrderedCertificates` | `BadProposalTest.certificateThatIsOneSignatureShort` |
| client-reads-below-floor | seed 6, `RightAnswers` | `AnswersTest.readBelowWhatWasSeenSavedIsNotBelieved` |
| client-takes-another-account | none in 100 | `AnswersTest.trueProofOfAnotherAccountIsNotBelieved` |
| execution-quorum-short | seed 5, no progress | `GenesisTest.fullSizeHasTheThresholdsOfTheDesign` |
| executor-reads-below-floor | none in 100 | `ClientLimitsTest.readWaitsForItsFloor` |
| fence-one-short | none in 100 | `StartCheckTest.wipedNodeSignsNothingThroughTwoViewsPastTheHighestCertificate` |
| fenced-by-a-pruned-vote | seed 1, no progress | `StartCheckTest.liarCannotFenceANodeWithAVoteThatWasPrunedOrForged` |
| finalize-after-nullify | seed 1, `HonestVotes` | `SimplexPitfallsTest.resendingAndRestartingNeverFinalizeAViewThatWasNullified` |
| id-forgotten-early | seed 2, `RightAnswers` | `LedgerTest.idIsRememberedToTheLastMillisecondOfItsOwnWindowWhereverThatFallsInABucket` |
| inner-nodes-hash-as-leaves | seed 1, `FairBlame` | `MerkleTreeTest.twoChildrenCannotPassForALeaf` |
| late-piece-deleted | none in 100 | `ExpiryTest.aLatePieceIsNotTakenForUnorderedWhileTheChainStandsOnItsExpiry` |
| no-fence | none in 100 | `StartCheckTest.wipedNodeSignsNothingThroughTwoViewsPastTheHighestCertificate` |
| no-id-window-after-restore | seed 1, `HonestRoots` | `CatchUpTest.transferResentAfterASnapshotIsNotPaidTwice` |
| no-re-encoding | seed 6, `HonestRoots` | `BatchChecksTest.wronglyCodedBatchIsVoid` |
| ordering-quorum-short | seed 1, `OneChain` | `GenesisTest.fullSizeHasTheThresholdsOfTheDesign` |
| piece-deleted-early | seed 1, `KeptPieces` | `ExpiryTest.aCertificateOrderedInItsLastMillisecondFindsItsPiecesWhateverTheClocksSay` |
| piece-not-synced | seed 1, `KeptPieces` | `HoldingTest.aPieceIsDurableBeforeItsSignatureLeavesHoweverOftenItIsSent` |
| ready-before-old-promises-end | seed 53, `TruthfulReadiness` | `RecoveryTest.aWipedNodeIsNotReadyWhileAHeldBackCertificateCanStillBeOrdered` |
| ready-without-history | none in 100 | `DiskLossTest.wipedNodeVotesOnceItHasTheRecentBlocksButIsNotReadyWithoutTheRest` |
| repeat-signed-early | seed 1, `KeptPieces` | `HoldingTest.aPieceIsDurableBeforeItsSignatureLeavesHoweverOftenItIsSent` |
| result-path-unchecked | seed 21, `RightAnswers` | `AnswersTest.falseOutcomeUnderATrueSealIsNotBelieved` |
| seal-without-finalization | none in 100 | `ProofsTest.aSealNeedsTheFinalizationOfItsOwnBlock` |
| signature-cached-by-root | none in 100 | `BatchVerifierTest.aForgedSignatureDoesNotPassBehindATrueOneOnTheSameRoot` |
| snapshot-without-results | seed 22, an honest node stopped itself | `CatchUpTest.noBlockRunsOnASnapshotWhoseIdWindowIsMissing` |
| storage-quorum-short | seed 1, `OrderedCertificates` | `GenesisTest.fullSizeHasTheThresholdsOfTheDesign` |
| verifier-one-short | seed 5, `OrderedCertificates` | `ProofsTest.oneSignatureShortIsNoQuorumInAnyLayer` |
| view-skipped | none in 100 | `SimplexPitfallsTest.blockThatSkipsAViewGetsNoVoteUntilThatViewsNullificationIsShown` |
| own-vote-counted-early (added later) | seed 1, `HonestVotes` | `OwnVoteTest.isNotCountedWhileItsSyncIsUnfinished` |
| flood-never-paced (added later) | none in 25 | `GreedyMemberTest.aFloodOfTransactionsThatAreAllRefusedCannotGrowTheIdWindowBeyondItsBound` |
| vote-not-synced | seed 1, `HonestVotes` | `CrashTest.wholeClusterLosesPowerAgainAndAgain` |
| votes-forgotten | seed 1, no progress | `SimplexPitfallsTest.secondProposalGetsNoVoteAfterARestart` |
| wrong-key-pays | seed 1, `HonestRoots` | `LedgerTest.strangerCannotUseUpAnId` |

## Against the remaining rules that close holes (20 storms each)

| Bug | First storm that fails | Named tests that fail |
|---|---|---|
| absence-without-the-window | none in 20 | `CatchUpTest.nodeWithoutOlderResultsIsNotReadyAndSignsNoAbsenceForThem` |
| checkpoint-not-atomic | seed 1, an honest node stopped itself | `CatchUpTest.restartAfterAPowerCutReplaysOnlyWhatFollowedTheCheckpoint` |
| fenced-again-by-an-old-vote | none in 20 | `StartCheckTest.liarCannotFenceANodeAgainWithAVoteFromBeforeItsLastFence` |
| no-notarize-after-timeout | none in 20 | `SimplexPitfallsTest.nodeMayStillNotarizeAViewThatItTimedOut` |
| full-batch-waits | none in 20 | `FloodingTest.aFullBatchIsSignedAlthoughSmallOnesHaveSpentTheBatchRate` |

## Against assets and holds (10 storms each, while storms had only transfers)

| Bug | First storm that fails | Named tests that fail |
|---|---|---|
| refused-trade-keeps-its-first-legs | seed 2, `RightAnswers` | `AssetRulesTest.deliveryAndPaymentMoveTogetherOrNotAtAll` |
| anybody-issues | none in 10 | `AssetRulesTest.onlyTheIssuerIssues` |
| hold-draws-on-another | none in 10 | `HoldRulesTest.oneHoldCannotDrawOnAnother` |
| lapsed-hold-pays-until-swept | none in 10 | `HoldRulesTest.oneBlockEndsOnlySoManyHoldsEarliestFirstAndTheRestCannotBeUsed` |
| expiries-forgotten-at-restart | none in 10 | `TradePropertiesTest.neitherSlicesNorRestartsChangeARoot` |
| moved-row-breaks-its-chain | none in 10 | `AccountRulesTest.rowThatMovesInTheMiddleOfABlockKeepsOneChain` |
| large-origins-share-ids | none in 10 | `AccountRulesTest.everyKindOfOriginUsesAnIdOnceAndOnlyItsOwn` |

## Against statements and feeds (20 storms each)

| Bug | First storm that fails | Named tests that fail |
|---|---|---|
| checkpoint-outruns-index | none in 20 | `IndexerRecoveryTest.powerCutsLeaveNoHole` |
| feed-tail-unchecked | seed 10, `RightReads` | `FalseIndexersTest.isCaughtInAFeedAndInAStatementAndTheTruthStillArrives` |
| index-takes-unchecked-slices | none in 20 | `IndexerRecoveryTest.afterASnapshotItServesWhatItHasAndFillsInTheRestPastALyingTeacher` |
| indexer-serves-across-hole | seed 1, `FairBlame` | `IndexerRecoveryTest.afterASnapshotItServesWhatItHasAndFillsInTheRestPastALyingTeacher` |
| statement-hashes-unchecked | none in 20 | `FalseIndexersTest.isCaughtInAFeedAndInAStatementAndTheTruthStillArrives` |

## Against a bad release (5 storms)

| Bug | First storm that fails | Named tests that fail |
|---|---|---|
| unverified-chain-is-damage | none in 5; storms install no releases | `BadReleaseTest.orderersThatCannotVerifyTheirChainStopAndLoseNothing` |

## Against the verifiers (5 storms each)

| Bug | First storm that fails | Named tests that fail |
|---|---|---|
| conflict-without-displacement | none in 5 | `RivalBodiesTest.refusalCannotBeShownAsAConflictByTheReceiptOfTheBodyThatRan` |
| displacement-unchecked | none in 5 | `VerdictsTest.theOfflineChecksReachEachVerdict` |
| payment-of-two-transactions | none in 5 | `VerdictsTest.theOfflineChecksReachEachVerdict` |

## Against certificates, reservations and the deadline (no storms)

| Bug | Named tests that fail |
|---|---|
| absent-leaders-waited-for | `CrashTest.tenLeadersInARowPausedAtOnceCostOneTimeoutAndThenNone` |
| any-node-has-a-lane | `StorageVerifierTest.onlyMembersAndTheirDispersersHaveLanes` |
| certificate-one-holder-short | `StorageVerifierTest.oneBatchThatIsOneHolderShortSpoilsTheWhole` |
| certificate-outgrows-its-limit | `CertificateBuilderTest.itNeverOutgrowsWhatVotersAccept` |
| certificate-outside-its-life | `BadProposalTest.blockTimePastTheExpiryAlthoughTheVotersClockIsNot` |
| certificates-unchecked | `BadProposalTest.certificateThatIsOneSignatureShort` |
| closing-levels-unchecked | `ReservationTest.blockThatMisstatesAClosingLevelIsRefused` |
| deadline-never-shrinks | `ViewDeadlineTest.slowNetworkStretchesItAndItShrinksWithinALapOfRecovery` |
| deadline-never-stretched | `ViewDeadlineTest.slowNetworkStretchesItAndItShrinksWithinALapOfRecovery` |
| early-proposal-sets-the-pace | `ViewDeadlineTest.blockShownEarlyToSomeVotersDoesNotMakeTheNextLeaderLookSlow` |
| forged-acknowledgement-proposed | `AcknowledgementTest.forgedAcknowledgementsThatComeFirstAreFoundAndCostNoView` |
| holder-counted-twice | `AcknowledgementTest.nobodyCanAcknowledgeInAnotherHoldersNameOrCountTwice` |
| junk-acknowledgements-preferred | `AcknowledgementTest.acknowledgementsPaddedWithJunkAreLeftOutWhenHonestOnesWillDo` |
| leader-trusts-five-executors | `BackPressureTest.executorsThatTellTheLeaderOneThingAndTheVotersAnotherCannotMakeAProposalFail` |
| leader-twice-in-a-row | `GenesisTest.nobodyLeadsTwiceWithinOneViewMoreThanThereAreFaults` |
| leader-waits-for-more-holders | `AcknowledgementTest.acknowledgementsShownToVotersButNotToTheLeaderCannotMakeItsViewFail` |
| leaders-ignore-lag | `BackPressureTest.stalledExecutionStopsTheSpareFirstAndTheReservationsAfterIt` |
| levels-forgotten-at-restart | `ReservationTest.restartedOrdererJudgesTheNextBlockByTheLevelsOfItsLastFinalOne` |
| liars-make-a-block-due | `AcknowledgementTest.acknowledgementsShownToVotersButNotToTheLeaderCannotMakeItsViewFail` |
| liars-stretch-the-deadline | `BadLeaderTest.tenLeadersInARowThatStallCostOneDeadlineEachAndCannotStretchIt` |
| lost-vote-never-repeated | `CrashTest.bareQuorumKeepsFinalizingAlthoughMessagesAreLost` |
| outvoted-node-seems-absent | `BadLeaderTest.leadersCannotMakeAnHonestOneSeemAbsentByEndingTheirViewsWithoutIt` |
| overdraft-gets-a-vote | `ReservationTest.blockThatOverdrawsTheSpareIsRefused` |
| own-vote-counted-early | `OwnVoteTest.isNotCountedWhileItsSyncIsUnfinished` |
| pool-unbounded | `AcknowledgementTest.holderThatNamesEndlessJunkFillsOnlyItsOwnPlacesAndStopsNobody` |
| proposal-restarts-the-deadline | `BadLeaderTest.twoLeadersThatStallCostOneDeadlineEachFromTheFirstMoment` |
| signatures-are-no-work | `BatchVerifierTest.everySignatureIsWorkToo` |
| spare-refilled-twice | `BlockBudgetTest.noStretchOfAValidChainWeighsMoreThanItsBound` |
| spare-shared-by-batches | `ReservationTest.theSpareIsSharedEquallyAndMembersWithinTheirReservationsDoNotWaitForIt` |
| voters-ignore-lag | `ReservationTest.blockThatTakesAllThatIsLeftGetsAVoteOnceExecutionHasRoom` |
| work-unchecked | `BatchVerifierTest.aHeaderThatMisstatesItsWorkVoidsTheBatch` |

## Against lanes, in storage and the client (no storms)

These replace the earlier rows of the same names. `expired-batch-is-no-strike`, `holders-ignore-lag`, `minority-stops-admission`,
`no-floor-for-dispersers`, `ranking-has-no-claim` and `parcel-forgets-its-zeros` went with the code that they changed.
`repeat-signed-early`, `batch-dated-by-an-old-seal` and `ordered-piece-filed-as-unordered` survived the first tests written for them.

| Bug | Named tests that fail |
|---|---|
| acknowledgement-never-repeated | `DispersalTest.lostAcknowledgementsAreSentAgainUntilTheBatchIsOrdered` |
| always-the-same-quorum | `FailOverTest.theOnlyExecutorThatAnswersIsFoundWhicheverItIs` |
| batch-dated-by-an-old-seal | `WrongClocksTest.clientUsesItsOwnLaneAfterTheOrderersClocksWereSetBack` |
| batch-dated-by-the-clients-clock | `WrongClocksTest.clientWithAWrongClockUsesItsOwnLane` |
| batch-named-by-root | `ExpiryTest.theSameBytesUnderAnotherHeaderExpireWithoutTakingTheOrderedPiece` |
| client-believes-false-absence | `KeptRegisterTest.falseAbsenceIsCaughtAndTheTruthIsFetchedElsewhere` |
| client-reads-below-floor | `AnswersTest.readBelowWhatWasSeenSavedIsNotBelieved` |
| client-takes-another-account | `AnswersTest.trueProofOfAnotherAccountIsNotBelieved` |
| clocks-set-back-look-like-a-stall | `WrongClocksTest.clientUsesItsOwnLaneAfterTheOrderersClocksWereSetBack` |
| conflict-without-displacement | `RivalBodiesTest.refusalCannotBeShownAsAConflictByTheReceiptOfTheBodyThatRan` |
| copy-at-every-deadline | `WaitUnderFaultsTest.savingResumesSoonAfterAnOutageOfOrderingWhichDispersesAtMostTwiceTheBytes` |
| copy-repeated-for-each-batch | `FailOverTest.aCopyThatLayInTwoBatchesIsRepeatedOnceAndNotForEachOfThem` |
| expired-copy-never-repeated | `FailOverTest.anotherCopyIsMadeOnlyWhenTheChainHasPassedTheLastOnesExpiry` |
| full-batch-waits | `FloodingTest.aFullBatchIsSignedAlthoughSmallOnesHaveSpentTheBatchRate` |
| header-over-any-link | `HoldingTest.aMembersTrueHeaderCountsOnlyOverThatMembersLink` |
| header-signature-unchecked | `HoldingTest.aForgedHeaderInATicksJointCheckSpoilsNoOtherLanesBatch` |
| hidden-part-never-asked-for | `FailOverTest.anExecutorThatHidesAllOrPartOfAParcelCostsOneDeadline` |
| idle-client-gets-no-seal | `OwnLaneTest.aMemberThatHasLongBeenIdleWaitsNoLongerThanAnyOther` |
| intake-miscounts-work | `GreedyMemberTest.transactionsOfManyOperationsPayForThemInWorkAndRun` |
| invalid-transaction-dispersed | `OwnLaneTest.anInvalidTransactionIsCalledInvalidAndVoidsNothing` |
| junk-forwarded | `FloodingTest.junkThatIsNeverOrderedTakesLittleOfTheExecutorsLinks` |
| junk-leaves-early | `FloodingTest.junkHoldsItsPlacesAWholeLifetimeHoweverSoonItSaysThatItExpires` |
| lane-fills-an-acknowledgement | `FloodingTest.aLaneHasOnePlaceInEachAcknowledgementAndATicksLanesShareOne` |
| lanes-share-a-quota | `FloodingTest.floodersGetTheirOwnPlacesAndDelayNoOtherLane` |
| late-parcel-stays-with-its-disperser | `ShortLifetimeTest.clientThatHasKnownASlowLedgerStillLeavesADisperserThatDropsItsTransfers` |
| late-piece-deleted | `ExpiryTest.aLatePieceIsNotTakenForUnorderedWhileTheChainStandsOnItsExpiry` |
| lost-piece-never-offered | `OwnLaneTest.lostPiecesAreOfferedAgainAfterOneDeadlineAndOnlyThoseThatAreLackingAreSent` |
| new-orderer-told-nothing | `DispersalTest.anOrdererThatConnectsIsAtOnceSentEveryAcknowledgementThatIsStillOfUse` |
| one-process-takes-the-lane | `OwnLaneTest.twoProcessesOfOneMemberShareItsLane` |
| ordered-piece-filed-as-unordered | `ExpiryTest.aPieceWhoseBatchIsOrderedWhileItWaitsForTheTickStays` |
| payment-of-two-transactions | `VerdictsTest.theOfflineChecksReachEachVerdict` |
| piece-deleted-early | `ExpiryTest.aCertificateOrderedInItsLastMillisecondFindsItsPiecesWhateverTheClocksSay` |
| piece-for-every-request | `OwnLaneTest.aHolderGetsOnePieceForOneOfferHoweverOftenItAsks` |
| piece-not-synced | `HoldingTest.aPieceIsDurableBeforeItsSignatureLeavesHoweverOftenItIsSent` |
| quota-forgotten-at-restart | `FloodingTest.aRestartFreesNoPlaceAndAnOrderedBatchFreesOne` |
| ready-before-old-promises-end | `RecoveryTest.aWipedNodeIsNotReadyWhileAHeldBackCertificateCanStillBeOrdered` |
| repeat-signed-early | `HoldingTest.aNewLifeOnASlowDiskSignsForNothingThatItHasNotSynced` |
| result-path-unchecked | `AnswersTest.falseOutcomeUnderATrueSealIsNotBelieved` |
| sample-speaks-only-for-itself | `FailOverTest.aBacklogWhoseWatchesWereDroppedIsNotFoundParcelByParcel` |
| samples-unrationed | `FailOverTest.resultsThatComeSlowerThanTheLoadAreNotAskedForAgain` |
| shortcut-never-left | `FailOverTest.aDisperserThatFailsWheneverItIsTrustedMakesFewTransfersWait` |
| thin-batches-are-free | `FloodingTest.thinBatchesAreHeldToTwelveASecondEvenWhenTheyAreOrdered` |
| two-batches-a-tick | `DispersalTest.underLoadItCutsTenBatchesASecondWhateverTheSizeOfTransactions` |
| unordered-unbounded | `FloodingTest.aLaneThatNeverOrdersItsBatchesFillsItsQuotaAndNotTheDisk` |
| unproven-report-suspends | `SuspensionTest.notEvenEveryExecutorSuspendsALaneForASoundBatch` |
| void-batch-goes-unpunished | `SuspensionTest.oneProofSuspendsItsLaneForTwentyLifetimesFromTheBatchsOwnTimeAndNeverAgain` |
| void-batch-reported-only-at-the-tip | `BatchChecksTest.executorThatIsFarBehindReportsARecentVoidBatchAndNoOldOne` |
| window-always-open | `FailOverTest.backlogWaitsInTheClient` |

## Against the executors' supply, catching up and the last fixes to ordering (no storms)

| Bug | Named tests that fail |
|---|---|
| answer-loses-its-last-part | `CatchUpTest.answerThatIsTooLongForOnePartIsSentWholeInSeveral` |
| certificate-room-unshared | `AcknowledgementTest.batchesWithCostlyCertificatesDoNotCrowdOutHonestOnes` |
| checkpoint-keeps-removed-records | `KeptRegisterTest.snapshotReplacesAnOlderRegisterAndKeepsNothingThatWasRemovedSince` |
| deadline-never-doubled | `ViewDeadlineTest.itDoublesWhileEveryViewFails` |
| executor-trusts-the-certificate | `BatchChecksTest.checkOfAForwardedBatchDoesNotStandInForItsCertificate` |
| follower-ignores-signs | `SilentSourcesTest.peersAttestationsBringTheBlockWithinAFewDelayBounds`, `SilentSourcesTest.forwardedPiecesBringItAlthoughEveryExecutorIsKeptWaiting` |
| forwarded-header-unchecked | `BatchChecksTest.voidBatchUnderAForgedHeaderConvictsNobody` |
| head-start-without-bound | `BatchChecksTest.laneWhoseBatchesAreNeverOrderedUsesUpOnlyItsOwnHeadStart` |
| late-block-never-notarized | `ViewDeadlineTest.blockThatIsTooLargeToMeetItDoesNotStallTheChain` |
| lookup-ahead-of-its-seal | `KeptRegisterTest.everyLookupUnderLoadIsProvenAtTheHeightOfItsSeal` |
| never-asks-a-peer-that-is-ahead | `SimplexPitfallsTest.nodeThatSeesAVoteFromALaterViewAsksTheVoterForTheCertificate` |
| parts-joined-as-they-come | `CatchUpTest.learnerJoinsAnswersWhosePartsComeInTheWrongOrder` |
| ready-before-history-synced | `DiskLossTest.wipedNodeThatLosesPowerAsItSaysReadyStillHasItsHistory` |
| share-never-doubled | `AcknowledgementTest.honestBatchThatNeedsMoreThanItsShareStillComesBeforeTheCostliest` |
| voter-trusts-the-leaders-budget | `HoardTest.norCanALeaderThatProposesTheHoardWhateverTheBudgetSays` |
| watch-dropped-while-loading | `ClientLimitsTest.watchThatArrivesWhileTheLedgerIsLoadingIsAnswered` |

## All of them again, under lanes (no storms)

All 134 were planted, and each failed at least one of its named tests. With no bug planted, all of those tests pass. Four had gone
stale and now look for the new lines: `holder-counted-twice`, `junk-acknowledgements-preferred`, `liars-make-a-block-due` and
`pool-unbounded`. The storms were not run again, so the seeds in the tables above are mostly from before the lanes.

## What it showed

- `full-batch-waits` had survived storage's own tests, and survived the first test written for it. That test spent the
  batch rate at 15 a second; the one that catches it spends it at 1 a second.
- Storms find missing syncs, short quorums and early deletion within a few seeds. They are weak where an attack must be
  aimed: 100 of them did not notice a missing fence, a skipped view or a seal without its finalization. For those the
  named tests are the guard, and a clean sweep says little.
- The three `quorum-short` bugs change the thresholds that the checkers read too. `GenesisTest` pins them as plain numbers.
- With no bug planted, the named tests of every table pass.

## A plant that stopped being a bug

`spare-shared-by-batches` counted batches in place of weight within a block. Once leaders also remembered each lane's weight from block to block, that
memory made up for it, the spare was still shared equally, and the plant survived. It now takes the memory away too. Its test did not change, and catches it.

## All of them again, on 8128c273 (named tests only)

All 163 were planted with `SEEDS=0`, so no chaos run was made. 160 failed a named test, none was stale, and with no bug planted all of
those tests pass. Three survived. No production code and no existing test was changed for them.

- **`holder-counted-twice`.** `CertificatePrices` now takes one acknowledgement from each holder, so a repeat no longer reaches a
  certificate, which is all that the named test looked at. The plant is still a bug: one holder that names a batch f + 1 times makes
  voters expect a block that the leader knows nothing of. It now names a new test of that.
- **`junk-acknowledgements-preferred`.** `CertificatePrices` now picks the cheapest quorum before `CertificateBuilder` sees any, which
  made up for the plant in the scenario. It now names the builder's own test. The scenario gets a new plant in `CertificatePrices`,
  `junk-acknowledgements-quoted`, which makes 164.
- **`lost-vote-never-repeated`.** The named test counts blocks under random loss, and cannot tell the difference: it wants over 30, and
  gets 36 without the plant and 39 with it. A new test loses the first vote to notarize on each link, and wants that same view finalized.

Only these four were planted again afterwards. With no bug planted, their tests pass.

| Bug | Named tests that fail |
|---|---|
| holder-counted-twice | `AcknowledgementTest.holderThatRepeatsItselfToTheVotersCannotMakeTheLeadersViewFail` |
| junk-acknowledgements-preferred | `CertificateBuilderTest.aTicksBatchesShareOneQuorumOfSignaturesAndTheJunkOfTwentyHoldersIsLeftOut` |
| junk-acknowledgements-quoted | `AcknowledgementTest.acknowledgementsPaddedWithJunkAreLeftOutWhenHonestOnesWillDo` |
| lost-vote-never-repeated | `CrashTest.bareQuorumThatLosesItsVotesOnceStillFinalizesThatView` |

## All 194, on `936464d3` (3 storms each)

That took 197 minutes of processor time. Two bugs no longer applied, one was caught only by a storm though it names a test, and two named tests failed with no bug planted, because they ran in the wrong folder. Four survived:

| Bug | Why | Now caught by |
|---|---|---|
| checkpoint-not-atomic | No test cut the power at that moment | `CheckpointCutTest` |
| idle-client-gets-no-seal | Its test judged only a wait, which no longer depends on that seal | `ClientLimitsTest.aClientsFirstWatchGetsASealWithoutWaitingForABlock` |
| repeat-signed-early | Its test relied on a race, which it no longer won | `HoldingTest.aNewLifeSyncsThePiecesThatItFindsBeforeItSaysAnythingToAnOrderer` |
| ordered-piece-filed-as-unordered | A second rule had come to guard the same case | The same test, with both rules broken |
