# Replaced fault tests, checked by somebody who did not replace them

A fault test that is itself wrong may be replaced only by one as strict. The first two originals below were never
committed, so each was reconstructed from the journal, and the replacement was tried against planted bugs. The others were
judged by reading alone.

## Catch-up, with expired batches served 1.5 s late

**As strict, and one gap is now closed.** With the delay set to zero, exactly eight of `CatchUpTest`'s scenarios fail, as
[the record](bugs/execution.md) says. Every one fails because no snapshot happened: none was adopted, none was asked for, or
`refilling` never came. None shows a wrong root or receipt. The other five, and `TurmoilTest`, pass with and without the
delay, so it hides nothing there. It also gives a replay less time within the same deadline.

What the delay makes rare is a replay that overtakes a snapshot. A planted bug that adopts a snapshot which the ledger has
already reached passed all of those tests. `snapshotThatArrivesAfterTheReplayHasWonIsNotAdopted` now catches it. Its own first
two drafts did not: no download happened to be under way when the replay ended.

## `bad-snapshot`, with storage kept from the learner

**Stricter than the first version, which never met the lie.** Without pieces the learner cannot fall back on a replay, so it
must get a true snapshot from among the liars, and the lie must be both told and blamed.

It was weaker than the test of every other lie in one way: it never ended the lie. It now does, wipes the learner again, and
demands that nothing more is told.

It does not show that every kind of chunk is checked, because the liars spoil only what they happen to be asked for. With
the check of account pages removed it still passed. `CatchUpTest.peerThatLiesIsBlamedWhicheverChunkItSpoils` caught that.

## `Links.hold`, which now drops a dead client's requests

**As strict for everything that can happen.** The old rule delivered such a request under the *new* process's connection
number. A real node numbers each connection afresh (`runtime.link.Links`), so that cannot occur, and a client that lies about
its own requests is another test's business. What nodes send to each other is held as before, across restarts too. No checker
changed, both seeds stay in `failed-seeds.csv`, and `WorldTest` pins all three directions.

It drops a little more than it must. A real request can arrive late on the *old* connection, after its sender has died. The
simulator still does that for about two link delays (`LinkEnd`), but no longer for the length of a hold.

## The withholding disperser at full size, with the client restarted before each transfer

**As strict.** The seed, the twenty liars, the ban on healing, the deadline and all three assertions are unchanged: exactly 20
honest signers, no piece from a liar, and every executor runs the batch. The restart changes only the search for a batch that
the liar cut, and finding none still fails. The old search depended on the client *not* leaving a disperser that had let it
down, which is the opposite of what a client should do ([the record](bugs/attack-review.md)).

The transfers before that batch no longer come from a client that remembers the liar. `EveryLieTest` keeps that, at a smaller size.

## The genesis fuzz target, now a round trip

**The old property was wrong, but the new one is weaker.** The old one, known only from [its record](bugs/decoders.md), held that a
changed file is never accepted. Anybody can write a valid genesis for another network, so that is false. But it would have failed
at once without the comparison of the `network` field with the hash of the contents, and the round trip would not: it writes
the computed hash, and reads that back. Only fixed edits, in `GenesisTest` and `LocalNetworkIT`, guard the comparison now.

`TextFiles.checkGenesis` now also asserts that an accepted file's own `network` field equals `genesis.network()`. That is the
true part of the old property.

## The withholding liars, once pieces are sent unasked

**As strict in what they do.** Without the change they would have served plain pieces by the new path. Now neither lets a piece
out, asked or unasked, and `ThreeDangersTest` still demands that on the wire. The holder's late, empty refusals remain.

One count proves less. `told` now rises for each dropped unasked piece, so it no longer shows that anybody *asked* the liar.
`isToldAndCaughtWhileTransfersSettle` also demands `caught`, which for `withhold` needs a request that was overdue or refused.
`isToldByANodeThatHasNoLane` and the campaign's check that every lie was told rest on `told` alone.

## An executor served beside a greedy reader

**As strict.** `HoldingTest` began to fail when plain pieces were first sent unasked, because it counted those as answers. It now
skips what had arrived before the request. The flood, the 10 ms and the demand for exactly one answer are unchanged. An unasked
piece cannot pass for the answer: the holder forwards its piece on first keeping it, which is before its restart in this test.

## The changes for speed and deployment

Every change to an existing test, liar, check or planted bug, judged by reading unless it says otherwise. No seed, deadline or
workload of a fault test was changed.

| Change | Verdict |
|---|---|
| `SimplexPitfallsTest.halfThatMissedTheNotarization…` also drops the collector's certificate, and asserts `collectors.failed` in place of `backfill.requests` | **The fault is harsher, but it was weaker in one way.** Those nodes now ask because their collector is late, so it no longer showed that a vote from a later view makes a node ask. `nodeThatSeesAVoteFromALaterViewAsksTheVoterForTheCertificate` restores that, and catches the planted `never-asks-a-peer-that-is-ahead` |
| Planted `no-re-encoding` moved from `rebuild` to `decode` | **As strict for executors, weaker for healers,** whose comparison lost its tests. `BatchVerifierTest` now checks both |
| Planted `executor-reads-below-floor`, `expired-batch-is-no-strike`, `ranking-has-no-claim`, `signature-cached-by-root`, `wrong-key-pays` | The same bugs, where the code has moved. Each was planted again, and its test caught it |
| `HealingPaceTest`: 45-50 MB/s became 60-67, and 90-100 became 120-134 | **The upper limits are looser,** in step with a deliberate change from 48 to 64 MB/s, and the lower ones stricter. It checks arithmetic, and injects no fault. Whether the faster pace stalls others is for the campaign's `disks` to show |
| `FieldTest`: other magnitudes, and zero and odd in place of the canonical form | As strict for the new, unsigned limbs: each operation at the limit of its contract |
| `Sha256LanesTest`: only lengths of two blocks | As strict: `hashEach` now gives the lanes no others |
| `ScalarTest`, `ledger/ProofsTest`, `LedgerTest`, `LinksTest`, `NodeHostTest` | Follow new interfaces. The first two try more cases. `LinksTest` keeps its impostors, and adds a replayed certificate |
| `GreedyMemberTest`'s flood, now shared with a case of unequal heaps | Changed by this review, and checked by another below. Its seed, load and bounds are as they were |
| `ClientLimitsTest.watchThatArrivesWhileTheLedgerIsLoadingIsAnswered` holds the loading task, where it slowed the node | Changed by this review, and checked by another below. It relied on a random task time being over 2 s, and one more message at connection changed the draw: its premise failed, not its promise. Seed, waits and assertions are as they were, and it catches the planted `watch-dropped-while-loading` |
| `FailOverTest.aBacklogWhoseWatches…`, rewritten minutes after it was added | Stricter: by its author's record the first form passed on the faulty client, and this one does not. It allows 5 s, not 15 |
| `CollectorTest.nodeThatMissedARollCallAndIsTooSlow…` replaces `nodeWhoseVotesAreAlwaysTooLate…`, which its author found could not fail | As strict, with the same delay and assertion, and it catches the planted `absent-node-tells-only-the-collector`. It does not notice the loss of only the first half of `Routes.mayLookAbsentIn`, which could cost a node a turn and nothing more |
| `GapPaceTest`: at most 1,490 gaps left after 10 s became 1,499 | **Looser,** in step with a deliberate first wait of 4 to 9 s. It injects no fault, and all must still be gone in a minute |
| Liars `Censor`, `Equivocator`, `UncertifiedLeader`, `FloodingDisperser` | Each tells more lies. `Equivocator` sends its votes to all, so it is caught more easily than one that told only the collector; that one could spoil no more than its own vote |
| Liar `SlowLeader` waits 6 round times, not 8 | As strict: the voters' timer changed likewise, and it stays just inside |
| The history checker allows for clock skew | Unchanged on one machine, and between times from one machine. Across machines *real-time-order*, *fresh-read* and *no-quorum-no-save* excuse the measured skew and no more, and `merge` refuses a large one. `skewExcusesOnlyWhatItCovers` shows that the first still fails. `merge` takes the times of faults on trust |

## Three of those, read again by somebody who wrote none of them

Each bug named here was planted for this reading, and the test failed.

| Change | Verdict |
|---|---|
| `ClientLimitsTest.watchThatArrivesWhileTheLedgerIsLoadingIsAnswered` | **As strict, and it can fail** (`watch-dropped-while-loading`). Seed, waits, deadline and assertions are unchanged. It still asserts that the node is loading a second after the watch, which is sent only once. The node is no longer slow at everything, so the watch is now sure to be handled during the loading |
| `GreedyMemberTest`'s shared flood | **As strict, and it can fail.** Seed, timing, limits, load and both bounds are unchanged, and each executor is built as `Simulation` built it. No planted bug named the case of equal heaps; it catches the new `flood-never-paced`. The unequal case catches `largest-heap-sets-the-pace`. As before, only executor 0 is measured, which has a small heap in both |
| `CollectorTest.nodeThatMissedARollCallAndIsTooSlow…` | **As strict, and it can fail** (`absent-node-tells-only-the-collector`), as the first reading found. The delay and the assertion are unchanged. The failed leader is now the first, and paused, where the second was crashed; `nodeThatMissedARollCallGetsItsTurnOnceItIsBack` still has a crash. It does not assert that the roll call was missed, so only the planted bug would show if that stopped being so |

## The check that a vote was synced, when its record rots

`HonestVotes` now overlooks rot that the node has not read, and nothing else ([the record](bugs/ordering.md)).

Read by somebody who did not write it: **as strict about what a node can control.** The vote must still have been in a sync that
finished, and must still be under its key on the durable disk. Only the simulator's own mark of rot is ignored, and no longer once
the node has met it. The check of pieces still uses the old rule.

## Five changes made with the trades, read by somebody who wrote none of them

The first two were changed before they were ever committed, so only their present form could be read.

| Change | Verdict |
|---|---|
| `KeptRegisterTest.snapshotReplacesAnOlderRegister…` withholds a batch | **Strict, and it can fail:** with the old register left on disk under a snapshot, it alone of its class failed. Withholding only makes sure of the snapshot, which it still asserts. **Its reason did not reproduce:** with that one line removed, the snapshot is adopted all the same, and it passes |
| `FalseKeepersTest.assertCaught` counts blames | **As strict, for a true reason.** The monitor lists each peer and fault once, so a second catch could not show there. It wants exactly one more for each reading, and nobody blamed but the liar |
| The TypeScript tests' lying proxy passes 202 and 5xx through | **As strict, for a true reason.** Those replies have no proof to falsify. The client asks again, the reply with the proof is falsified as before, and the assertions are unchanged |
| `LedgerModelTest.theTrafficMeetsEveryOutcome…` wants ten outcomes | **As strict, for a true reason.** They are exactly the ten that there were, with the same seeds, and its traffic can reach no other. `TradePropertiesTest` and `ChaosRunTest` want every outcome |
| `EveryLieTest` leaves `false-entries` out of its first test | **Nothing is lost.** The lie is new, and that workload reads no entries, so it could not be told. A test beside it has it told and caught at full strength. That one does not check that the lie stops when it is ended; `FalseKeepersTest.aLoneLiarGetsNothingBelieved` does |

`SettlementIT.twoOfThreeSign…` now expects "SHARED account" where it expected "YOUR account", since
[the words were changed](bugs/ways-in-review.md). It injects no fault.

## The final register, judged at its own height

`TradeReplay.checkEnd` compared the final register with the newest state that the replay knew. Feeds are followed after the register
is read, so a hold that expired in between was reported as lost. It now compares at the register's height.

Read by somebody who did not write it: **the old check was wrong, and the new one is as strict.** Above the register, only a trade or
the sweep of holds can change a record. Any trade placed there is now a violation by itself, even a refused one, which the old check let
pass. So only later sweeps are excused, and a hold that is wrong at the register's own height still fails.
`SideRecordTest.finalRegisterMayBeOlderThanAFeedButNotThanATrade` pins both sides.

- One gap was in both forms, and this reading closed it. The keys to compare came from the newest state, so a register that lacked a
  hold would pass if that hold was forgotten just afterwards. They now come from the register's height too.
- One false alarm is left in both forms. If the bench's patience runs out, a trade still in flight can be answered above the register,
  and is then reported. The record does not say when the register was read, so the check stays on the strict side.

## The examination's changes, and two to the history checker

Judged by reading, by somebody who wrote none of them. No test was run for this.

| Change | Verdict |
|---|---|
| An executor refills whenever it is at the tip (`0d9c9a7`) | **Safe and right.** It changes only when a refill starts: one that had started already went on at such a lag. Every chunk is checked as before, a snapshot still comes first, and `ready` still needs the gap closed. Holes in the index still wait for the smaller lag |
| Its case in `CatchUpTest` | **It can fail.** There the old rule wanted a lag of 2 or less, and pieces come 5 blocks late, so the wait for `ready` would run out. It asserts the snapshot, the lag and an old receipt. No planted bug names it |
| *nothing-unasked* excuses a liar's junk | **The old check was wrong, but the new one is looser than it need be.** A disperser that withholds or floods does get its own junk run. But `bad-encoding` is excused too, whose batches must run as empty, and so is a holder's `withhold`, which cuts no junk but has the same name in the record. In all, 46% of the places in `lies` and 13% in `storms` went unjudged by this check. Balances and verdicts were judged throughout. The first form was never committed |
| *expires-only-if-late*, where no transfer could expire | **The old check was wrong, and the new one is as strict as the promise.** The body must be first sent over a window after its id was, and the id must be unused. Any other expiry still fails, and has a forgery |
| *time-not-ahead* takes time 0 from the ids | **The old check was wrong, and the new one is as strict.** `start_time_ms` is the starting seal's time. The new origin comes from the clients' clock, and owes nothing to the ledger: in the short campaign's record four ids in five agree on it within 1 ms. The limit is still 1 s, and the forgery is now 3 s, not an hour. *read-is-fresh* became stricter by the same shift |
| `TradeReplay.checkEnd` takes its keys at the register's height | **Right, and stricter.** A key that exists only later was absent on both sides, or is among the register's own keys. One that is forgotten later is now compared. No test pins that case |
| `SameRoots` excuses only `false-root` | **Stricter, and it can fail** (`noOtherLieExcusesAFalseRoot`, `finalBalancesButNoRootAtAll`). Nothing that failed before passes now. What used to pass in silence for lack of roots now fails, or is reported as not judged |

## `disperser:0-18` takes the clients' stand-ins too

The target used to follow the ranking in genesis, and clients fall back on nodes far down that ranking. So `disperser:0-18`, in
`scripts/faults` and in the campaign, spared every node that clients turn to first. It now means the dispersers in use and then
their fall-backs, in the clients' order. The number of victims, the times and the limits are unchanged, and the victims are worse
for clients. `FaultFileTest` pins the order. [A second reading](#a-second-reading-of-the-changes-since-62980ae) is below.

## Records that change behind the checksums

Four tests altered a record behind the store's checksums, and demanded that the node give up its disk by itself. That demand was
[the bug](unreadable-data.md). Each now demands that the node stops within the same deadline and keeps its disk. It then
empties the disk, as an operator would, and makes all its old assertions. Seeds, loads and alterations are unchanged.

| Test | Was |
|---|---|
| `ScrubbingTest.alteredBlockThatIsWellFormedStopsTheNodeUntilItsOperatorSetsTheDiskAside` | `alteredBlockThatIsWellFormedIsFoundAndFetchedAgain` |
| `HealingTest.scrubbingFindsAPieceThatChangedOnDiskUnnoticed` | the same name |
| `CatchUpTest.checkpointThatDoesNotMatchItsRootStopsTheNodeUntilItsOperatorSetsTheDiskAside` | `checkpointThatDoesNotMatchItsRootCountsAsDamage` |
| `FuzzTest.aBlockFiledUnderALowerHeightStopsTheNodeAndIsNotAnEndlessWalk` | `aBlockFiledUnderALowerHeightIsDamageAndNotAnEndlessWalk` |

In the last two, the stop and the recovery each have the deadline that they used to share.
`NodeHostTest.damageSetsTheDataAsideAndOnlyTwoCopiesAreKept` made its damage by decoding a short record, and now throws what the
store throws. Its assertions are unchanged. [A second reading](#a-second-reading-of-the-changes-since-62980ae) is below.

## Tests that follow the signed displacement

[The fix](bugs/verifiers.md) changed a message and a rule, so these changed with it. No limit, timing, load or seed did.
[A second reading](#a-second-reading-of-the-changes-since-62980ae) is below.

| Test | Change |
|---|---|
| `AnswersTest.liarsCannotMoveAConflictByShowingTheOtherBodysResult`, and its `Stage` | The four liars, and the scripted honest executors, now sign their `Displaced` validly. The assertion is the same |
| The simulator's `RightAnswers` | It verifies a saved answer's whole proof against the key that was asked, where it verified only the receipt |
| TypeScript's "is a late conflict only if…" | **The old test was wrong:** it required that a rival's receipt alone be believed. It now requires that this be rejected. Its other two lies now come with a valid displacement, so that they still fail for their own reason |

## The console's test of a gateway that stops answering

"says so when the gateway stops answering, and recovers" failed once, waiting for a "Try again" button that never came. It cuts
the gateway off, goes from the network page to the blocks, waits for "The gateway does not answer.", and restores the gateway.
The network page's banner already has those words. So the test could restore the gateway before the blocks page had asked, and
that page then loaded with no failure to retry. This cause was found by reading, and the failure was not reproduced.

The test now also waits for the blocks page's own "This could not be shown" while the gateway is cut off. Every earlier step and
limit stays. [A second reading](#a-second-reading-of-the-changes-since-62980ae) is below.

## The executors' tests under lanes

Seeds, loads and deadlines are unchanged unless the row says otherwise. [A second reading](#a-second-reading-of-the-changes-since-62980ae) is below.

| Test | What changed, and why |
|---|---|
| `KeeperRecoveryTest.keepersWithDifferentHolesFillEachOthers` | **It failed after the port, and the test was wrong.** It crashed the first keeper and turned its index off, while its checkpoint was at height 6 and the second keeper held only from 10. The crash lost the unsynced entries of blocks 8 and 9, so no keeper had them, and only a rebuild is promised for that. It had passed by the luck of the checkpoints. It now waits for the first keeper's checkpoint before the crash. Its assertions are the same |
| `CatchUpTest.fullestBlockIsFetchedWholeAmongResultsThatFillSeveralChunks` | Was `blockWhoseResultsFillSeveralPartsIsFetchedWhole`. No block can now have 20,000 results, or fill more than one part. The same 20,000 lie in two blocks, the first as full as any can be. It no longer covers an answer in several parts |
| `BatchChecksTest` | An invalid certificate now voids all of its block's batches, so the sound batch follows in the next block. The three cases on announcements are now cases on forwarded pieces. A batch is named again in later blocks, since a certificate that names it twice is invalid, which has a case of its own |
| `AttestationTest` | Expects `Progress` at an orderer, since storage gets none |
| `GreedyMemberTest`, the flood | The pace of 200 a second is now the capacity in genesis. The upper bound is `BlockBudget.maxWeightWithin`, about 28,000, where it was 10,500: the chain's buckets are deeper than the old threshold of 1,000. The lower bound rose from 1,000 to 16,384 |
| `GreedyMemberTest`, heaps that differ | Executors no longer trade limits. Two that claim to have run everything do not raise the bound, and one that claims to have run nothing does not slow a flood |
| `GreedyMemberTest`, large requests | `Busy` and `Dispersed` are gone. It asserts that some large requests were never checked, and that all 1,000 small ones ran, where it used to ask only that they were dispersed |
| `AppetiteTest`, `EarlyPiecesTest` | The first went with its class. `ForwardedPiecesTest` has both cases of the second |

## The liars' and the simulator's tests under lanes

Seeds, loads and deadlines are unchanged. The storms now draw two more lies, lying members, and a variant and a percentage
for each lie, so every seed tells another story than before. [A second reading](#a-second-reading-of-the-changes-since-62980ae) is below.

| Test | What changed, and why |
|---|---|
| `Siege.everyMemberPays` | **It failed after the port, and the test was wrong.** It paid 7 from each member's first account, after a workload that pays random amounts. Under `stall` that account had less, and the refusal agreed with the model. It now pays from the member's first account that has 7. The assertions are the same |
| `EveryLieTest.isToldAndCaughtWhileTransfersSettle` | It no longer waits for `censor` and `slow-leader` to be caught, since orderers no longer keep an opinion of a leader, nor for the new `hoard`. `LawfulLiesTest` requires the marks of all three in the final chain instead |
| `EveryLieTest`, flooders' unasked pieces | The junk comes in `Forwarded`. The bounds are the same |
| `EveryLieTest.everyKindOfBadBatchIsCertifiedAndVoid` | It also requires a false figure of work. The liar now sends 32 batches at once, which are judged in any order, and the first ten once lacked that kind. It waits for all 32 |
| `HoardTest.norCanALeaderThatProposesTheHoardWhateverTheBudgetSays` | **It failed after other changes, and the test was wrong.** All 103 forged blocks were refused as bad proposals before their budget was looked at, since honest leaders take a released hoard in no fixed order. The forger now leaves out what is already in the chain. The assertions are the same |
| `OwnVoteTest` | Was `CollectorsOwnVoteTest`. There is no collector, so the vote first leaves by itself. An unsynced vote must be neither sent nor in a certificate, and must not make its block final at its own node |
| `ThreeDangersTest` | It judges the block's one certificate, and counts forwarded pieces as served |
| `StorageTakenOverTest`, `OrderingTakenOverTest` | Puppets send acknowledgements, and the attacker hides those, where it used to be certificates |
| `RudeClientTest` | `Busy` and `Dispersed` are gone, so nothing is exempt from what the client must not be sent |
| `FairBlame` | It now also fails when an honest member is blamed, which it used to ignore |

## Ordering, after the collector and the suspects

The ordering scenarios now offer a batch as a quorum's acknowledgements, in four members' lanes. The rate is still forty batches a
second, each of the weight of half a megabyte. Seeds are unchanged. Puppet executors now report after every block with batches, as
real ones do at that load. A test that is not listed here changed only in how it builds its blocks. [A second reading](#a-second-reading-of-the-changes-since-62980ae) is below.

**These limits are looser, because the design no longer keeps an opinion of a leader.** Each bad leader costs one deadline, every
time. With *k* of them in a row the limit is 150 + 160*k* ms, and it now holds from the first moment, where most of the old tests
first gave the voters 3 or 10 s to learn.

| Was | Its limit | Is | Its limit |
|---|---:|---|---:|
| `leadersThatVoteButNeverProposeSoonCostLittle` | 350 | `twoLeadersThatStallCostOneDeadlineEachFromTheFirstMoment`, with five more ways to stall | 470 |
| `tenLeadersInARowThatVoteButNeverProposeCostLittleEvenTheFirstTime` | 1,500 | `tenLeadersInARowThatNeverProposeCostNoMoreAtThePeakLoad`, whose limit was at first 2,050 | 1,750 |
| | | `tenLeadersInARowThatStallCostOneDeadlineEachAndCannotStretchIt`, at a quarter of that load | 1,750 |
| `leadersThatAreSlowButJustInTimeDoNotKeepTheWaitHigh`, 50, 100 and 350 ms late | 350 | `slowLeadersCostNoMoreThanTheirDelayOrTheDeadline` | 350, 350, 470 |
| `leadersThatDawdleEveryOtherTurnAreNotForgivenEachTime` | 250 at p95 | `leadersThatDawdleEveryOtherTurnGainNothingByIt` | 470 at most |
| `restartedLeadersSitOutTheirTurnsWhileTheyAreSlowAndThenLeadAgain` | 200 | `restartedLeadersThatAreSlowCostADeadlineEachAndThenLeadAgain`. They must lead again after 1 s, not 11 | 470 |

| Was | Is | Why |
|---|---|---|
| `censorsDelayACertificateByLittle` | `censorsDelayABatchByATickEach`, with the same limit | Stricter. A censor's node exposed it as an equivocator, so voters skipped it. Now no voter may blame it |
| `leaderThatLeavesOutACertificateThatItWasSentBecomesASuspect` | the same test of censors | There are no suspects |
| `viewsCutShortAreNoEvidenceSoOneTimelyProposalStillClearsTheLeader` | `leaderThatFailedForLongLeadsAgainInItsNextTurn` | It asserts that no further view fails |
| `atMostAThirdAreSuspectedWhenEveryLeaderFails` | `orderingResumesSoonAfterEveryLeaderHasFailedForAMinute` | The same fault and limit. It asserts the deadline's cap |
| `CollectorTest` | `VoteExchangeTest`, with the same faults and limits | A view has 1,890 messages, not 150. The leader that tells only a quorum now keeps back its proposal and votes too |
| `blocksAreAboutEightyMillisecondsApartUnderLoad` | `blocksAreATickApartUnderLoad` | 99 to 101 blocks in 10 s |
| `certificateOnAnIdleChainDoesNotWaitForThePace`, 40 ms | `batchOnAnIdleChainIsOrderedInTheTickOfItsAcknowledgements`, 60 ms | **Looser:** a leader proposes 35 ms after holders acknowledge |
| `certificateCutInTheFutureWaitsForItsTime…`, 1,600 ms | `batchCutInTheFutureWaitsForItsTime…`, 1,625 ms | **Looser:** a tick and a view |
| `certificateThatOnlyOneOrdererSawIsForwardedAndCostsNoView` | `batchThatOnlyOneOrdererSawIsOrderedInItsTurnAndCostsNoView` | **Looser:** nothing is forwarded, since honest holders tell every orderer |
| `floodingDisperserFillsOnlyItsOwnShareOfThePool`, 150 places | `floodingLaneFillsOnlyItsOwnShareOfThePool`, 214 places | **Looser:** the share is 64 for each holder. The limit on the wait is unchanged |
| `leadersProposeNoBatchesWhileExecutionIsFarBehind` | `BackPressureTest` | Stricter: it asserts the exact weights |
| `blocksBelowALongRunWithoutFinalizationsAreServedWithABridge` | the same, with light batches in every lane | Under the old load the run no longer grows to a segment's size, and the test failed for want of a bridge |
| Three tests in which a voter has a proposal and waits | the same, waiting 80, 110 and 100 ms for 200, 300 and 200 | They would outlast the deadline of 150 ms. They are the block that skips a view, the parent that is fetched, and the early block, which is now 100 ms early |
| `halfThatMissedTheNotarizationIsBroughtAlong…` counted failed collectors | it asserts that both nodes leave the view within 150 ms | There is no collector |
| `batchTwiceInOneBlock` | the same, blamed as *uncertified* | The certificate's own check now refuses it |
| `forgedCertificateBehindAGenuineOne`, `forgedCertificateOfABatchWhoseGenuineOneWasChecked` | `forgedAcknowledgementsBehindGenuineOnes`, `forgedCertificateOfABatchThatTheVoterKnowsToBeHeld` | A block has one certificate |
| `aTransactionOfManyOperationsVoidsABatchInWhichItTakesTooLittleRoom` | `aHeaderThatMisstatesItsWorkVoidsTheBatch` | Declared work has replaced the padding |
| `CollidingSignaturesTest`, 8,000 transactions | as many as fill a batch, about 3,200 | A batch has at most 512 KiB. The limit is unchanged |

## A flood of connections

`GatewayAccessTest.aFloodOfConnectionsCostsOnlyTheFloodersOwn` failed in its first version, which was never committed. With room for 8 connections, it
demanded that a new connection from the flooder's own address be served while 100 others were still being accepted. No gateway can tell that one from the
flood before it has read its request. The test now sends it once the flood has been accepted. It also demands, as it did not before, that a silent connection from another
address outlives the flood, and that exactly six of the flooder's remain. A newcomer during a live flood is checked at the real limit of 4,096, by `scripts/gateway-crowd`.
[A second reading](#a-second-reading-of-the-changes-since-62980ae) is below.

## Storage's and the client's tests, after the change to lanes

These were ported by somebody who did not write the new protocol. [A second reading](#a-second-reading-of-the-changes-since-62980ae) is below. A test that is not listed
kept its faults, load, seed and limits. Times are simulated milliseconds.

| Was | Is | Strictness |
|---|---|---|
| `WindowTest`, around one queue that genesis knew nothing of | The same load and limits, around a ledger that serves members in turn at the rate in its genesis | **Looser.** The new window fails the old model: the greedy member got 1.5 and 3.2 times the least share, against a limit of 1.25. Orderers now do the sharing. A ledger that is slower than its genesis says lets about 126,000 transfers queue inside it |
| `anIdleDisperserCutsAtOnce…`, 30 | `aLoneTransferIsAcknowledgedToEveryOrderer…`, up to 160 | **Looser:** holders sign once a tick |
| `liesFromAMinorityOfHolders…`, 100 | `holdersThatKeepAskingForTheirPieces…`, 160 | **Looser** for the same reason, and stricter on pieces: 20, not 160. Forged acknowledgements are now for `AcknowledgementTest` |
| `aSteadyTrickleIsCheckedInBulk…`, 130 | the same, 170 | **Looser** for the same reason |
| `floodersShareWhatIsLeft…`, 180 of 600 signed; `aLowRankThatClientsFellBackTo…` | `floodersGetTheirOwnPlacesAndDelayNoOtherLane`, exactly 64 each | **Looser** in the first 3 s (256), but they then get nothing for a lifetime. The other lanes' limits are unchanged |
| `clientThatWasItselfPausedBlamesNobody`, no copy; `backlogWaitsInTheClient`, no copy | The same, with under 50 copies of 400; and one copy of what was out | **Looser:** the deadline is a plain timer |
| `clientsDoNotRushBackToDispersers…` | `dispersersThatCrashAndRestartCostNobodyASecond` | The same faults and wait. Clients now do return at once |
| `outageOfOrderingCausesNoStormAndWhatItLostIsSentAgain`, 25,000 | `outageOfOrderingCausesNoStorm`, 21,000; `anotherCopyIsMadeOnlyWhen…` | Orderers that forget are now told again by the holders, so the loss is tested in `anOrdererThatConnects…` and `lostAcknowledgements…` |
| `aGreedyReaderIsRefused…`; `askingManyTimesAtOnceForTheProof…` | The same, with batches of 512 KiB | The counts are scaled to the same bytes |
| `eachKindOfBadTransactionIsNamed…`, `aForgeryInAJointCheckIsNamed…` | `…IsLeftOut…`; `anInvalidTransactionIsCalledInvalidAndVoidsNothing` | A disperser no longer answers |
| `onlyAQuorumOfExecutorsCanCutADisperserDown…` | `fiveReportsOfAVoidBatch…` | Stricter: 13 executors, and no batch at all |
| `fullBatchesAreExemptFromTheBatchRate…`, `headersThatClaimFullBatches…`, `SharedBudgetTest` | The rest of `FloodingTest`; `ReservationTest` | Holders bound places, and orderers the rate |
| `holdersEnforceBackPressure…`, `aMinorityOfExecutorsSlowsAdmission…`, `itSaysBusyWhileTooFewExecutorsKeepUp…` | `whileNothingIsOrderedItStopsCutting…`; `BackPressureTest` | Back-pressure is in ordering alone |
| `aBatchThatCannotBeCertifiedEndsInBusy`, `withoutAQuorumOfHolders…`, `lostPiecesAndLostCertificates…`, `whileOrderingIsStopped…` | Their namesakes in `OwnLaneTest` and `DispersalTest` | They now have limits on the wait. Only a client sends pieces again |
| `aRequestLargerThanABatch…`, `aMemberThatDumpsItsBooks…`, `onlyAPreferredDisperserTurnsMembersAway…` | Their namesakes; `aDisperserServesItsMembersWhileItHeals…` | The same loads, judged by what is certified |
| `BeatTest` | `TickTest`; `underLoadItCutsTenBatchesASecond…` | The tick is fixed |
| `HoldingTest`'s three tests of durability; two of `ExpiryTest` | The same, waiting for the tick at which the sync begins | Otherwise they would miss the moment that they test |
| `everyTransferIsSavedWithinTwoSeconds…`, 2,000, with 19 storage nodes | `everyTransferIsSavedWithinTheBound…`, 1,200 on the stage and 1,300 on the real layers, with 20 | Stricter. Dawdling and partial censoring replace `Busy` and false complaints |
| `getsPastTwentyDispersers…`, 15,000; `censorThatWasAlreadyLeft…`; `standInsThatFailed…` | `aDisperserThatFailsWheneverItIsTrusted…`, `aFailedDisperserCostsOneDeadline…`, 1,125 | Stricter. There is one disperser |
| `loneTransferFindsTheLastHonest…`, 59 dispersers | `loneTransferNeedsNoDisperser…`, 20 holders, and the same 12 executors | The client now needs 40 holders itself |
| `returnsToThePreferred…` after 20 s; `briefBusyIsWaitedOut…`; `leavesADisperser…`, 5,000 | After 30 s; `aDelayWithinTheDeadline…`; 1,200 | The return is later by design. The waits are shorter |
| `savingResumesSoonAfterAnOutage…`, all saved in 10,000 | 4,500, with outages of 2 and 70 s too, a limit on bytes, and 500 afterwards | Stricter |
| `noTransferWaitsTwoSeconds…`; `ShortLifetimeTest`; `ClocksSetBackTest` | The first counts bytes, not copies. The others must now settle in 1,200 and 2,200 | As strict, or stricter |
| `ChoiceTest.membersShareFourDispersers…` | Nothing | Genesis names the disperser |

## Tests whose constants the lanes overtook

| Old test | New test | Why, and how strict |
|---|---|---|
| `UnreadableDataIT`, which wrote 2 as an unknown format | The same, with the number after the release's own format | As strict. Format 2 is now the release's own |
| `CostlyRequestsTest`: under 12 items of evidence of 2 MiB; a block of 6,000 results in one batch | Under 24 MiB in items of 512 KiB; the same block in six batches | The same bytes and limits. A batch is now at most 512 KiB |

## A second reading of the changes since 62980ae

The reader wrote none of the changes, and judged each from its diff. Times are simulated milliseconds.

### Strictness that was restored

| Change | Verdict | What was done |
|---|---|---|
| Ten silent leaders at the peak load, 1,500 to 2,050 | **Too loose.** The 300 for the backlog had no ground, since the oldest batches go into the first block. The wait is 1,595 | The limit is 1,750, as at a quarter of the load |
| `WindowTest`, served in turn | **It lost two things.** Its model now does the sharing, so its check of fairness says little about the system. And its ledger is always as fast as genesis says, where the old one's rate was unknown to the client | `OverloadTest` asks the old 1.25 of real clients on the real layers: the greedy member gets 1.05 times the least share. A new case of `WindowTest` has the slower ledger; see below |
| `CatchUpTest`, an answer in several parts | **Coverage was lost,** while the code that splits and joins answers remains | One new test asks a teacher for 20,000 results, and one gives a learner every answer in two parts, the last first. Each has a planted bug |

### Where the new design really is worse

- **A ledger that is slower than its genesis says keeps a long queue.** A window never shrinks below its member's reservation. With the
  standard 70,000 a second in genesis and a ledger that does 20,000, the longest wait inside the ledger is **7,200**. The old window kept it
  under 3,500 at any rate. At 50,000 it is 3,240. These are the model's figures, without the second copies that clients send after 700.
  The new case only pins that the queue stops growing. The old limit holds only if genesis states a capacity that the machines have.
- **Bad leaders cost a deadline every time,** where the old orderers learned to skip them. Two in a row keep a batch waiting 391 to 433, against
  an old limit of 350 once they were known. Ten keep it 1,465 to 1,641, against an old limit of 1,500 for silent ones. Slow restarted leaders
  (200 to 470) and dawdlers (250 at p95, to 470) are the same cost. In return the limits hold from the first moment, for six ways to stall.
  Ten in a row leave only about 350 of a two-second wait for storage, execution and the client.
- **The tick costs a quiet ledger time.** That is the 30 to 160 for a lone transfer's dispersal, the 40 to 60 on an idle chain, and 1,600 to 1,625 for a postdated batch.
- **An orderer's pool is larger:** 64 places for each holder and lane, not one share for each disperser. 214 is that rule for three holders,
  with 22 for the honest load. The honest wait's limit is unchanged.
- **A small ledger's id window is larger.** `GreedyMemberTest`'s 28,000 for 10,500 is mostly the spare's fixed depth of 16,384. It is now the
  bound that voters enforce, with no margin added, and `flood-never-paced` still fails it.
- **A client that was paused, or whose ledger stalls, sends one needless copy** of what it had out.

### Sound as they are

| Change | Why |
|---|---|
| `halfThatMissedTheNotarization…`, 150 | The old test had no limit here, and counted failed collectors. An uncommitted draft is said to have had 50, which is below the 75 after which a vote is repeated. 150 is one deadline |
| The bridge test's light load | Back-pressure now stops the old load before a bridge is needed. It still demands a bridge, its size, and the whole chain |
| `keepersWithDifferentHolesFillEachOthers` | The old test destroyed the only copy of entries that can be recomputed. All three keepers must still have holes, and end whole |
| `Siege.everyMemberPays` | A refusal for want of funds was the right answer. Every member must still settle, and read the exact balance |
| `everyKindOfBadBatchIsCertifiedAndVoid` | It waits for more batches and demands one more kind, within the same deadline |
| `HoardTest`'s forger | The change makes the attack reach the budget. `voter-trusts-the-leaders-budget` fails it |
| `EveryLieTest` | Nothing is left to catch a censor or a slow leader. `LawfulLiesTest` shows that the lies take effect, and `BadLeaderTest` limits their cost |
| `LawfulLiesTest`'s count of recipients, **changed in 41e0391 without a record** | It counted the first sending of a block only, and now counts all who were ever sent it. The number demanded is the same, so a later sending to others now fails it |
| The four tests of records that change behind the checksums | A node that wipes itself on such a record could destroy every copy after a bad release. Each now also demands that the disk is kept |
| The console's silent gateway | It only adds a condition. The race was not reproduced by this reader either |
| The gateway's flood of connections | The first version was never committed, so only its account could be read. The present one is strict, but sends no newcomer during the flood |
| `UnreadableDataIT` | The format must be one that the release does not know. The assertions are the same |
| The victims of `disperser:0-18` | They are now all nine dispersers and ten other holders, so no member is spared |
| `FailOverTest`, `WaitUnderFaultsTest`, `WholeLedgerTest`, `ShortLifetimeTest`, `HoldingTest`, `ExpiryTest`, `RecoveryTest`, `VoteExchangeTest`, `SimplexPitfallsTest`, `ThreeDangersTest`, and the simulator's changed checkers | As strict or stricter, apart from the needless copy above |
| `DispersalTest`, `IntakeTest`, `FloodingTest` | The looser waits (30 and 100 to 160, 130 to 170) are the tick. Flooders get 256 batches signed, not 180, and the other lanes' limits are the same |
| `BatchChecksTest`, `BadProposalTest`, `WrongClocksTest`, `CostlyRequestsTest`, `OwnVoteTest`, `OrderingTakenOverTest`, `StorageTakenOverTest` | As strict or stricter |

`throttled-dispersers.csv` and `delay-ramp.csv` strike four and two of the nine dispersers. When there were four, throttling four struck every member.

**Not read a second time:** TypeScript's tests of verdicts, and tests that are new since 62980ae and replace none.

## Padding that follows the smaller acknowledgement

An acknowledgement no longer holds 64 batches, so four tests of `AcknowledgementTest` could not build theirs. Their padding now follows
`Acknowledgement.MAX_BATCHES`, and the endless junk comes every 40 ms, so that there is no less of it. The limits are unchanged, and
each test still fails under its planted bug.

Somebody who wrote neither change has read both, and planted the bugs again.

| Change | Verdict |
|---|---|
| `AcknowledgementTest`'s padding (f0498a1) | As strict. The junk is 675 names a second for each lane, and was 640. Two costly batches still leave no room for a third. No limit or seed changed, and all four tests failed under their plants |
| `CertificateBuilderTest`: 22 headers and 5 junk ids, in place of 45 and 19 (19e8e86, 7231d2a) | As strict. The liars' acknowledgements are still exactly full, and 22 batches still overflow a certificate. It fails if junk is preferred, and if the size is not capped |

A later change (caa2c76) raised a lane's first share to a third of the room. The honest batch of `honestBatchThatNeedsMoreThanItsShare…` now fits
in that, so the test passed under `share-never-doubled`. It stays as it is. The plant now names a new test,
`honestBatchThatMissesTheFirstRound…`, which fails under it.

## The examination's excuses for junk, with lanes

*nothing-unasked* excuses results that no client sent while a lane cuts junk. It now excuses `hoard`, which is new and whose junk runs. It no
longer excuses `bad-encoding`, whose junk is in void batches. *wait-is-bounded* is new, and fails on its own forgery.

A second reader found that **the old check was wrong**: a hoard's junk is truly signed and is refused at a place of its own, so correct runs leave gaps.
Dropping `bad-encoding` makes the check stricter. The price is that it sees no gap at all during a hoard or for 35 s after, as with a flood, since the
record cannot tell junk from another unasked result; balances, verdicts and feeds are still judged there. *wait-is-bounded* uses the documented
formula and loosens nothing, but it is demanded only of a campaign's record and only with `--timely`, so a pass without that says nothing of waits.

## The examination's holds that expire after the final register

*hold-on-file* demanded that a hold had ended in the final register even if it expired in a later block. It now demands that such a hold is open
there, with exactly what remained. [The examination](examination.md#what-failed) has the case.

A second reader found that **the old check was wrong, and that its correction had one gap, which is now closed.** A hold that was overdue in the
register and expired later passed, if no other answer gave the time of a block between its expiry and the register. The check now also demands
that a hold has ended if the register's own time is past its expiry. Of eight small made-up records, it passes the four right ones and fails
the four wrong ones, including a hold that ended early, which the old check let through. This last form has not been run on a campaign's record.

## A node is started only from its configuration file

`node run` lost its `--genesis`, `--key` and `--data` options. `UnreadableDataIT` and `LocalNetworkIT.aSecondNodeOnAFolderIsRefused` used
them, and now pass the same node's `node.toml`. The second runs the command as a process of its own, since the command replaces its
process. The faults, deadlines and assertions of both are unchanged.

A second reader found both **as strict**. `UnreadableDataIT` now also demands that the complaint is on standard error.

## The index mends its own holes

- `whatNoKeeperHasIsRebuiltFromStorageAndThenTaught` set `index = "rebuild"`, which is gone. `IndexRepairTest.oneIndexerReplaysAndTheOthersFillTheirHolesFromIt`
  demands the same feeds and statements of every indexer, and exactly one replay, with nobody changing a setting.
- The other three tests of `IndexerRecoveryTest` could now pass through a replay, although what they test was broken. They keep their seeds, faults and
  assertions. They now also drop requests for block 1, which only a replay makes by then, and demand that no block was replayed.
- A chaos run excused a feed that was not served if every sound indexer had a hole. The excuse is gone, and the deadline is the same.
- `holderThatSignsWithoutStoringHasNothingUntilTheLieEnds` demands that the liar is among a certificate's three signers, but nothing made it one: that was the luck of its
  seed, and ended when an indexer drew one more random number. One honest holder's acknowledgements are now dropped. The seed and the assertions are the same.

A second reader found all four **at least as strict**. The old first test restarted its indexer during the rebuild, and `powerCutsMidwayAndALiarInEachLayerOnlyCostTime`
now does that. The last change adds a fault, and only makes certain what the test had assumed.

## Ordering's scenarios use the simulator's checkers

Ordering's scenarios had checkers of their own, in `Referee` and in `Cluster.onFinal`. They now run under `OrderingCheckers.strict`, which is the
part of the simulator's checkers that needs only orderers. No fault, load, seed or limit has changed.

| The old check | Is now made by |
|---|---|
| A vote was durable before it was sent, and conflicts with no earlier one | `HonestVotes`. It also sees votes inside certificates, and demands that the vote is still on the disk |
| Honest orderers serve one block at each height | `OneChain`. It also demands that a quorum finalized the block |
| No honest node is blamed | `FairBlame`. It also covers members, and the evidence that nodes keep |
| A final block has a valid certificate, and orders no batch twice or outside its life | `OrderedCertificates` |
| A final block neither overdraws nor misstates the reservations | `KeptReservations`, which has arithmetic of its own. The old check used the protocol's |

In a chaos run those checkers excuse a rollback that no peer could show, and blame that proves nothing. `Referee` excused neither, so `strict` does not.
`ServingTest.onlyOrderersMayTakePartInOrdering` lends an orderer's key to a storage node. The new checkers notice that, so the test now marks that orderer faulty.

A second reader found each of the old checks in the new ones, with neither excuse in force, so they are **at least as strict**. Every planted bug whose named test moved to these checkers is still caught by that test.

## One register

The table of founding accounts and the trie are gone, and with them `EarlierRegistersTest`, `RecentRegistersTest` and the first `ProvenRecordsTest`. Other tests
changed only their types, but for those that the second reader lists below.

| Was | Is |
|---|---|
| The tests of the trie, of its earlier versions and of its proofs | `RegisterTest` holds the register to a plain tree at present and earlier heights. `ProofsTest` and the protocol's tests of leaves and ranges have the proofs |
| `KeptRegisterTest`: a peer serves true crumbs of the trie | It serves another true page. The tests place 20,480 holds, so that there are several pages |
| `KeptRegisterTest`: a hold is removed a day after it ended | It is removed because its member has more ended holds than its limit |
| `DayLaterTest`: more than five ended holds are forgotten when the clocks jump a day | More than five are forgotten under a limit of three. The first draft traded for 10 s, as before, which forgot only three, so it trades for 30 s. The clocks still jump |
| `SettlementIT`: `UNIT` cannot be issued | It can, so an unknown asset is tried |
| The planted bugs `checkpoint-keeps-removed-records` and `moved-row-breaks-its-chain` | `checkpoint-drops-needed-patches` and `second-entry-breaks-its-chain`, and five more in the register |

A second reader found the tests of proofs, of `KeptRegisterTest` and of `SettlementIT` as strict as before, and **three things weaker**:

- `EarlierRegistersTest` and `RecentRegistersTest` also bounded what is kept of earlier heights, and nothing tested the undo log that took that over. `UndoLogTest` now does.
- `EarlierRegistersTest` showed that the height which a learner is taking outlasts the others. **That property is gone, and not only its test.** The table of accounts never
  had it, so a whole snapshot never did. [The reader's notes](bugs/register-review.md#left-as-it-is) say what follows.
- The plant `new-record-not-linked` passed its named test, and only a storm caught it. The test now checks every leaf's next key.

`DayLaterTest` is the one test whose load was changed after it failed. What failed was its demand that enough holds were forgotten, and no check of the ledger. The
longer run keeps that number, the faults and the seed.

These changes had not been recorded. Each follows a changed rule, and none is weaker under that rule:

- Opening a founding number, or defining `UNIT@0`, is `already-exists` and no longer `not-permitted`.
- A member's limits are counted apart, and an asset's total may pass 64 bits. The tests of a full member, of ended holds and of overflow in issuing were rewritten for that.
- `CensusTest` no longer has a table and a trie that can disagree. It tests a register that shrinks.
- One chaos run in four, by its seed, now gives each member room for only 24 accounts and 2 holds.

## Ordering's scenarios use the simulator's liars

`BadLeaderTest`, `CrashTest` and `SweepTest` made leaders lie with rules of their own on the links. Where the simulator has the same lie, they now
use that. Every limit and seed is unchanged. The shared liars do more harm than the old rules did: they also help no honest leader's block to its quorum,
pass on no certificate, serve no block, and keep back their own vote to give up their view.

| The old rule | Is now |
|---|---|
| `neverPropose` | `stall/timeout` |
| `delayProposals` | `slow-leader/late`, with the delay rounded up to a hundredth of the deadline, which is 1.5 ms |
| `censorLate` | `stall/late`, whose blocks are empty |

`censorsDelayABatchByATickEach` is not replaced. Its limit of 350 ms is for leaders whose only lie is an empty block, and both `censor/empty` (395 ms) and
`stall/late` (399 ms) exceed it, since they withhold more. Both are within the 470 ms that two bad leaders may cost. That attack stays in
`ScriptedAttacks`, with four others that no shared liar makes.

A second reader found the limits and seeds unchanged, and **one gap**. These tests had only upper limits, so a shared liar that one day stopped lying would have passed them.
The three tests of stalling leaders now also demand a wait that honest leaders would not cause, and `timersBackOffWhenEveryProposalIsSlowAlthoughVotesAreNot` demands that a deadline passed
700 ms. `SweepTest` draws its delay from 1 to 600 ms, where it drew from 0 to 599.

## Scenarios have tighter deadlines

Each harness had one deadline for all its waits: 20 s for ordering, 30 s for storage, and 120 or 240 s for the rest. The median wait was 0.1 to 0.8 s, so
almost any slowdown passed. Every wait was measured, and there is now one deadline, in `World`, of 2 s. A wait that took over 1 s is preceded by
`allowWaitsOf` with about three times what it took, and never more than before. So a wait of 0.2 s or more fails if it grows tenfold, unless it follows a
longer one in the same test. No fault, load, seed or client's timeout has changed. Each step of a chaos run's recovery has 60 s instead of 120; the longest in 600 seeds took 18.6.
Fuzzing keeps its 120 s and `SweepTest` its 20 s, since they take any
input or seed.

A second reader found **no deadline above its old one**, and no changed fault, load or seed.

## `LedgerModelTest` uses the simulator's model

`NaiveLedger` stated the rules of transfers a third time. The test now sends the same traffic to `Model`, and still compares every outcome and the whole
attestation at each height. The model also checks each asset's totals. Of the 13 planted bugs in `execution.ledger`, the old test and the new catch the same four;
the others need more than transfers.

`SettlementIT.aDraftThatWasTamperedWithIsNotShown` removed a proof from `proofs.accounts`, which a draft no longer has. It removes the first of `proofs.records`,
and expects the same refusal.

A second reader found both **as strict**. The traffic and the number of tries are the same, and the attestation fixes every result and every record.

## The searched attacks on real processes

A second reader found that the checker was wrong, and that honest nodes are judged as before. The fresh network for each attack is justified, **but covers less:** the ten minutes
for which an accusation lasts were documented only afterwards, and no test now plays attacks one after another. They should be replayed with the same four executors lying.

- The history checker excused an executor's roots only if its fault was spelt exactly `lie:false-root`. With `lie:false-root@67` it reported 11 violations of *same-roots*,
  and each of the ten that it printed named a declared liar. `Setting.Fault.falsifiesRoots` now allows a variant and a percentage. Every other executor is judged as before.
- The first run played three attacks one after another on one network. Executors 0 to 3 lied in the first and 4 to 6 in the third, so seven had accused every lane within ten
  minutes. Holders believed five of them, as they should, and suspended every lane: nothing more was saved. That run had more than four faulty executors, so it was outside
  what is promised. Each attack now has a fresh network, as it had in the simulator. Its moves, its load and the limit of 2 s are the same. A second run of the same sequence, with `--dispersers 0`,
  had already been queued, and ended in the same way.

## The faulty HSM lost a restart between two threads

`HsmKeysIT.wrongPinIsOfferedOnceAndACorrectedOneIsTakenUp` once counted three logins where it allows one. The library that plays a faulty device deleted the file
`restarted` and only then marked the device as lost. A thread that came in between saw a device that had not restarted and was still logged in, where a login
is answered "already logged in" and spends no try. The library now sets the mark first. The test's callers and assertions are the same.
A second reader agreed that the library was wrong, and found the test **as strict**.

`CatchUpTest.checkpointThatDoesNotMatchItsRoot…` looks for a checkpoint's patches under their new first byte, and is otherwise the same.

## Holds that the payer's member signs

These changed with [the rules for holds](bugs/B12-stuck-hold.md).

| Test | Change | Why |
|---|---|---|
| `HoldRulesTest.onlyThoseNamedMayPostAndRelease` | One refused release became two: by all but the payee and the releaser, and by all but the payer's member and the releaser | The payee and the payer's member together may now release |
| `HoldRulesTest.onlyActiveHoldsTakeRoom…`, `KeptRegisterTest` | The member signs the placings too. The limits and the assertions are the same | They fill all of a member's places, and half now need its signature |
| The simulator's traders | Half of the placings and releases have the member's signature, and a quarter of the releases the payee's in place of the releaser's | So that the model judges the new rules |
| `LienMarket`, a load of the benchmark | The seller's member signs the placings too | It fills a member's places |

A second reader found these **as strict**: every set of keys that was refused and still may not release is still refused, and no limit or seed changed.

With [B155](bugs/B155-one-account-takes-half.md), the member signs the 4,096 placings of `HoldRulesTest.oneBlockEndsOnlySoManyHolds…` too, since they are all on one account.
Its assertions are the same. A second reader found it **as strict**: the test is about expiry, and it still demands that 4,096 holds end in one block, so every placing must settle.
`HeapCost`, which only measures, now gives each hold a payer of its own. That is the dearest case for the counts, and so stricter.

## Payees' receipts that are complete

These changed with [the format of a payee's receipt](bugs/B15-partial-receipt.md).

| Test | Change | Why |
|---|---|---|
| The `payment` rows of `verdicts.csv` | Written anew in the new layout. Each false case is kept, and a true one's verdict now has the amounts too | The layout changed |
| `SettlementIT.aPayeeGetsAReceipt…` | Demands that there is no caution about other entries, where it demanded one | The file now proves that there are none |
| `StatementFileTest` | Asks `FileKind.of` in place of `StatementFile.isOne` | That method is gone |

A second reader compared the names of the old and new rows of `verdicts.csv`, and found all four false cases kept, beside thirteen new ones.

## Rollbacks that only a peer can show

An orderer's [vote mark](bugs/B7-old-disk-fork.md) now shows a restored disk before any peer can. So three tests of `RollbackCheckTest`, and one each of
`DiskLossTest` and `VoteExchangeTest`, roll back the whole machine, mark included, and still depend on the peers alone. Their assertions are the same.
`SweepTest` no longer forces the fence after a restore, and loses the mark too with one disk in four. Two wrappers of the disk in other tests pass the mark on.

A second reader found these **as strict**, and the checkers stricter, since they no longer excuse a restored orderer. No limit or seed changed. `SweepTest`'s faults are harsher.

## The vote mark's cost in the simulator

The mark's write was first simulated as a whole sync of the disk. `AcknowledgementTest.holderThatNamesEndlessJunk…` then waited 126 ms, where it allows less than 125. The mark's cost was halved, on the strength of a measurement
of 0.19 against 0.51 ms on one real disk, and the test passed.

A second reader found that **this did not stand**. It changed a failing test's timing, and that of every other. The simulator's sync of 1 to 4 ms stands for a device's flush, which the mark needs as much as the log does.
The whole cost is back, and the test failed again, at 127 ms.

The system cannot give that time back. The disk must be synced before the mark, and the mark before the vote ([B7](bugs/B7-old-disk-fork.md)), and a block needs three votes in a row. The limit is no promise: it was a tick
and a round of three syncs, and the round now has six. So that one test was wrong, and now has two cases, with the same seed, load and liar.

| Case | Limit | What it keeps |
|---|---|---|
| Marks take no time | 125 ms | The original test, with the timing for which its limit was set |
| Marks take a whole sync | 137 ms | The same limit, and three writes of up to 4 ms. A batch that missed its block would wait about 200 |

The other limits of 125 ms are unchanged, and hold at the whole cost, though with little to spare.

A second reader found the replacement **as strict, and for a true reason.** The first case has the original's seed, load, liar, limit and cost of a vote. Both catch the planted bug that lets a holder name any number of batches.
The longest wait is 113 ms in the first case and 127 in the second. With the liar silent they are 114 and 125, so the old limit fails with no fault at all. The 12 ms are a cost of the mark, and the second case does allow them.

## A batch's work is compared before its signatures

`CollidingSignaturesTest` fills a batch with more forgeries than any header can declare, and now expects `false-work` where it expected `bad-signature`.
The batch and the limit on its time are the same, and all its claims are still collected, which is where colliding hash codes would cost.
`searched-member-hoards.csv` names the orderers that lead views 76 to 85, as before. They are other ones under protocol version 2, and `HoardingMembersTest` now checks that.

## Exit codes, drafts and keys that are now stricter

| Test | Change | Why |
|---|---|---|
| `Paying.anEditedFilePays…`, three assertions; `AccountImportIT.aFileMayGrow…` and `anAccountThatAnotherOpens…`, one each | They expect exit code 3 in place of 2, with the same words and the same balances | Rows of those files have been paid ([B13](bugs/B13-nothing-was-sent.md)) |
| `SettlementIT.aCommandSaysThatItIsSending…` | The retry with a damaged record expects 3 and "is damaged", in place of 2 and "nothing was sent" | The first try has paid |
| `GatewayIT.rememberedKeysCostOneRefusal…`, now `aLargeBulkIsSignedOnlyWith…` | The first bulk after the rekey must get `missing-signer`, as the second had to | It asserted [the bug](bugs/B23-bulk-signed-with-old-keys.md) |
| `InterbankIT.aBankSignsNoNettingThatTheExchangeHasBent…` | Its drafts are given a netting's id, and list the two claims in the order of their accounts. The assertions are the same | Its fair draft would be refused for its id ([B19](bugs/B19-netting-takes-an-id.md)), and was fair only if earlier tests had opened more accounts for one bank |

A second reader found all of these **as strict**. Each expects one exact code and the same balances, and the bulk's test only lost the assertion of the bug.

`RestoreFromBackupsTest`, as first written, expected ordering to go on unaided after three of seven disks were restored. It now checks that it does not, and that it does after a joint recovery.

## Older results are replayed in the background

`ReplayMemoryTest` waited for the live ledger to go back to genesis, which it no longer does. It now waits for the background replay to reach the same height, and
applies the same limit to both queues. `NodeConfigTest.anIndexerNeedsRoom…` now asks that room of every executor. `ReplayTurnsTest` has only other words.

## Waits for a storage node's `ready` after a restart

A storage node now waits out its old promises after every start ([B1](bugs/B1-restored-holder-ready-too-soon.md)), and by the chain alone
([B2](bugs/B2-wiped-holder-trusts-its-clock.md)).

| Test | Change | Why it is as strict |
|---|---|---|
| `ExpiryTest.keepsPieceOf`, `FloodingTest.aRestartFreesNoPlaceAndAnOrderedBatchFreesOne`, `HoldingTest.aNewLifeOnASlowDiskSignsForNothingThatItHasNotSynced` and `aGreedyReaderIsRefusedWhileAnExecutorIsServed`, `RecoveryTest.aNodeSignsNothingUntilItHasReachedTheTip` | After a restart they wait until the node signs and lacks no piece, and not for `ready` | That is what `ready` meant after a restart. The deadlines and the assertions are the same |
| `OwnLaneTest.anInvalidTransactionIsCalledInvalidAndVoidsNothing`, `PartlySuspendedLaneTest` | They wait until the restarted storage nodes are at the tip | The same deadline and assertions |
| `RecoveryTest.theWholeLayerComesBackFromAPowerCut` | The same, and it waits for `ready` at the end | Every node must still work within 2 s, and still become `ready` |
| `RecoveryTest.aWipedNodeThatIsShownAnOldTipWaitsByItsClock` | It is now `…WaitsByTheLatestCertificate`. The chain runs for the 20 s, and the orderers show a tip that old | The original stopped the chain, so its tip was the true one, and only the clock made the node wait. The tip is now really old, and the bounds on the wait are the same. The planted bug `old-tip-ends-old-promises` fails it |

## A read that lawfully lacked another client's payment

`EveryLieTest` failed for `stale-read` once the order of leaders had changed. `AttackFixture.everyMemberPays` read a balance, paid 7, and expected 7 less. But its workload
pays from any account through any member's client, so the first read could lack a payment that its reader had never seen. The checkers found that read true at its height, and not below its floor.
The balance before is now the model's. The same reads are made, and the one after the payment must still show it exactly.

A second reader ran the case again, and found the read **lawful, and the test as strict**. It showed 68,578 at height 34, which was true there and not below what that client had seen saved. The balance fell by 43 at height 35.
The first read is still compared with the model at its own height, and the second must now equal the true balance, where it had only to be 7 below the first.

The same change took the case of two liars out of `StarvedReadsTest`, where it was a control, since whether they starve a read depends on chance. That is B35 itself, which the case of three liars still shows. It must come back with the fix.

## A delay that ended before the message was sent

`EmulatedLinkTest.onlyWhatTheNodeSendsIsHeld…` failed once on a busy machine. By reading, the hub's loop can deliver the other end's message before it has flushed its own, and the test then
lifts the delay too soon. It now waits for that flush. Its delay and its assertions are the same.
A second reader found it **as strict**: the two empty tasks only wait for the hub's one loop, and the other end's message must still overtake the held one.

## Tests of links that no longer depend on a quiet machine, and an absent piece

| Test | Change | Why it is as strict |
|---|---|---|
| `SlowCertificateTest` | It waits until every stranger's connection has ended, where it slept for 18 s. Its limits of 2 s and 10 s count the processor time of the main thread and the handshake thread | The attack and the limits are the same, and the main thread can wait only for that other thread. The 10 s now cover all 300 handshakes |
| `RelayedHandshakeTest.aFaultyNodeCannotUseUp…` | Eight clients dial the faulty node, where one did | As many handshakes are relayed, and the assertions are the same. One client could need 32 s of a wait of 60 |
| `AbsentPieceTest` | The node must rebuild the piece and keep the others, where it had to stop | It asserted [the bug](bugs/B146-absent-piece-stops-node.md). It must notice within the same time |

The first two still fail with their fixes taken out. `HalfClosedLinksTest` is unchanged: a busy machine only weakens its attack, and its limit is on memory.
By their author's record, the first two still fail with their fixes taken out. `HalfClosedLinksTest` is unchanged: a busy machine only weakens its attack, and its limit is on memory.

Somebody who wrote none of them compared them with the originals:

| Test | Verdict |
|---|---|
| `SlowCertificateTest` | **As strict about the work that a stranger can cause, and weaker about waits that cost no work.** The member now dials as the attack begins, not 3 s into it, and has 60 s by the clock, not 10. A main thread that is blocked while neither thread works goes unnoticed. With the limits of [B41](bugs/B41-slow-certificate.md) and [B147](bugs/B147-stranger-floods-a-handshake.md) both raised, it failed, with 48 s of work and a gap of 18 s. **With only B41's raised it passed,** also with certificates of 14 and 48 KB, since the other limit now stops this attack first. So it no longer guards the limit of 1,024 bytes |
| `RelayedHandshakeTest` | **As strict,** by reading. The quota is the member's, so 73 relayed handshakes exceed it whichever clients make them. The assertions and the second case are unchanged |
| `AbsentPieceTest` | **Stricter,** by reading. The inspection and the time to notice are unchanged. The node must then keep every other piece at every step, and have exactly its old pieces when it is next `ready` |

## Suspension on proof

`Voided` now names a batch, and a holder checks that batch itself ([B26](bugs/B26-accusations-add-up.md)).

| Test | Change | Why |
|---|---|---|
| `FloodingTest.fiveReportsOfAVoidBatch…`, now `SuspensionTest` | Not even 13 reports suspend a lane, and one proof does, for the same twenty lifetimes. Outsiders' reports still count for nothing, and other lanes stay open | It asserted the bug |
| `SuspendedLaneTest.realHolders…`, `PartlySuspendedLaneTest` | The set-up shows the executors a void batch, and waits 1.2 s, where it injected reports. The rest is the same | A bare report suspends nothing |
| `Samples`, the fuzzer's `Recording` | Their `Voided` messages carry a signed header | The format changed |

A second reader found these **as strict**. `SuspensionTest` keeps the twenty lifetimes, the other lane and the outsiders' reports, and adds that no number of reports is enough.

## Storage's `ready` and executors' catching up, read by somebody who wrote neither

| Change | Verdict |
|---|---|
| The tests that wait for a storage node to work, and not for `ready` | A second reader found them as strict. Each waits for what `ready` meant after a restart, with the same deadline |
| `RecoveryTest.aWipedNodeThatIsShownAnOldTip…`, `TruthfulReadiness` | As strict, and stricter. The checker now judges every start, and batches that may yet be ordered |
| `ReplayMemoryTest`, `ReplayTurnsTest`, `NodeConfigTest.anExecutorNeedsRoom…` | As strict. Limits, seeds and loads are unchanged, and the heap that was refused to an indexer is refused to all |
| `CollidingSignaturesTest` | As strict where the bug was, in collecting the claims. It no longer reaches the check of the signatures, which now gets at most 1,024, and by reading hashes none of them |
| `StarvedReadsTest`, without its case of two liars while B35 is open | The reason is true. With seeds 1 to 6, two liars starved 74 to 93 reads in four runs, and none in two. Seed 1 is among the four, so the case is a real test of the fix |

## Restored journals

For B10, `JournalTest.aJournalOfAnUnknownFormatIsRefusedAndKept` uses formats 3 and 2 in place of 2 and 1, since the journal's format is now 2.
`BankFilesIT` gives its `FilePayer` a `FileJournalFolder` in place of a path. Their assertions are the same. A second reader found both as strict.
For B196, the stranger in `JournalRecoveryTest` makes ids with its own key and copies the journal's, since it can no longer make those. The journal filters as `pay` does, and must still store none.
`BankFilesIT` gives `FileJournalFolder` the member's key in place of its number.
For B85, `aMachineThatCanRememberNothingGoesOnPaying` asserted the hole itself. Its successor asserts a refusal that names the cause, and a payment once the window has passed.
For B170, the test of the journal alone signed what the gateway now refuses. `GatewayTest` and `RestoredJournalsIT` have the case instead. The requests with ids of their own in `GatewayIT`,
`RestoredJournalsIT` and `scripts/nemesis` have keys that name those ids, and the same assertions. `BankFilesIT` also passes its `NeverPaidFile`, and the folders of `scripts/nemesis` and `SilentLedgerFixture` have one.
A second reader found these changes for B196, B85 and B170 as strict, with no limit, timing or seed changed. The test for B196 has its own copy of `pay`'s filter, so it would not notice if `pay` lost it.
For B300, the first test in `FirstJournalTest` founds its network through a helper, and is otherwise the same. A second reader found it as strict: its four cases, its plan and its two assertions are unchanged.
For B85, the two tests of a snapshot in `JournalRecoveryTest` now take the machine's memory back too, with the same assertions. The case of the disk alone is a new test, which passes. A second reader found the two as strict.

## The check of the promises waits from the time that a journal names

A second reader compared these changes to `scripts/nemesis` with the code. The last three are as strict or stricter. The first is as strict once a journal has named its time.
But a journal could take all of the 240 s to name one, on a healed ledger, and still be waited for. So the whole wait was capped at 577 s, which allows 135 s for that.

Another reader checked the cap. It is stricter than none, but **the end of a run is still weaker than it was,** in two ways:

- The cap bounds only the sum. A journal that names its time after 239 s, and answers promptly then, still passes. The old rule gave it 240 s for everything. The extension is needed only after an outage, but every run gets it.
- The ordeals now lie between the last storm and the end. So what that storm left unfinished has their ten minutes too, and their restarts of nodes could free it. Nodes must still be `ready` within 240 s. `--ordeals none` gives the old bound.

Both have since been mended, by somebody who wrote none of the production code. A second reader found that as strict for requests and journals. Whole indexes are now demanded before the ordeals too.
The streams, the SQL table and the stories that were let go are still demanded only after them, when a restart may have freed them.

- Only the wait that a journal names now stops the clock. Naming it and answering after it share 135 s, counted from when the ledger is healed, and that is the least that the old rule left for them.
  A journal that names its time after 135 s gets the 240 s and no more. So the longest wait is 442 s, where it was 577.
- What the storms leave unfinished is demanded at once, by the same rules as at the end of a run, and no ordeal strikes a node until it has ended. Callers that were staying away on purpose come back then, as they once did at the end.

| Change | Why it is as strict |
|---|---|
| The end of a run waited 240 s for callers on journals that were restored at least 200 s before. It now waits longer only while every unfinished story is within 135 s of the time that its own journal first named | The five minutes begin when a journal first reaches the ledger, which an outage puts off. 135 s is what the old rule left after the shortest wait. A journal that names no time gets no more than before, and naming a later one gains nothing. It is new that the named time must be at most 307 s away |
| Nodes' ports are guarded before `down` frees them. Gateways and PostgreSQL get ports from guarded blocks, and not from the range of outgoing connections | Another network or connection could take a port before its process had started. No check changed |
| `/ready` must answer within 5 s, where 7 s passed. A process of its own takes the time, from connecting to the status | Stricter. The slack hid [B200](bugs/B200-ready-misses-its-five-seconds.md) |
| Half of the lies keep to one variant, and some are later than usual | More faults, with the same checks |

## Clocks and links' credentials

| Test | Change | Why |
|---|---|---|
| `OrderingTakenOverTest.aQuorumThatPushesLedgerTimeAhead…` | It expects `unknown`, where it expected `expired`, and so waits for the client to give up, as the test beside it does | It showed the weakness that B64's fix removes |
| `LinkCredentialTest.aCertificateExpires` | Replaced by `whatWasSignedTwoDaysAgoOpensNoLink` and `aConnectionEndsInTimeAnsweredOrNot` | It asked for a date within a year, which an intruder could have signed for every year to come. Now a certificate alone opens nothing, and a proof lasts two days |
| `LinkCredentialTest.aCertificateIsGoodForOneNetwork` | The other network has another name | It differed only in its addresses, which are not hashed, so it was the same network and no fix could pass |
| `LinksFixture.bareLink` | It answers the challenge, for a member | The handshake changed |
| `UnprovenInputTest.whatANodeSendsBeforeItsProofIsChecked…` | The dialer is a node, where it was a member | A member can no longer send before its certificate is checked. `whatFollowsTheProofInTheSameWriteArrives` has its case |

A second reader found all five as strict. The first now allows a wait of 120 s, which only lets the client give up, and demands the safer answer.

## Frames of the wrong kind, and starved reads

| Test | Change |
|---|---|
| `InboundPolicyTest` | For B45 the policy judges a frame, and no longer a decoded message. The test said that forwarded pieces get in everywhere but at an orderer. It now says that they get in only at an executor |
| `StarvedReadsTest` | With B35 fixed, its case of two liars is back, and it has one of four |

A second reader found both as strict. `InboundPolicyTest` no longer has a holder or a client accept forwarded pieces, which only an executor is ever sent.
The original cases of B36, B37, B38, B45, B61 and B185 lost only their marks: limits, timing, workloads and seeds are the same.

`HiddenBacklogTest` is new, and its author raised its limit on watched keys from 4 times the backlog to 8 before committing it. The second reader found that 4 could not be met, since the bound on
the wait needs six watches of each key. It measures 7.3, and one watch at every executor would be 13. So the limit tests what the name says, but it was fitted to the result.
So was that of the new `WayBackTest`, raised from 1.10 copies of each transfer to 1.25. It measures 1.11, and the mistake that it guards against gave 2.1.

## The windows of back-pressure

For B62, `PaddedCertificateTest` also gives `LaneUsage` the prices of an orderer that has received no acknowledgement. Its assertions are the same.
For B58, ten files in `scripts/faults` name `view:76-85` in place of ten orderers. In `searched-member-hoards.csv` those are the same ten. The others had been chosen to
lead in a row under an earlier genesis. `HoardingMembersTest.theAttacksOrderersLeadTenViewsInARow` reads the targets and no longer the text, and does so for all ten files.

A second reader found them as strict. No time, lie or seed changed, and `forged-void-and-stall.csv` now has ten orderers where it had eight. But the test checks only who lies, and not when.
In `searched-one-machine.csv` the ten are silent from 4.1 s, and views 76 to 85 began at 3.2 s, so only about half of those views meet a silent leader. The waits that `HoardingMembersTest` bounds are the 99th percentile, as before, and not the longest.

## The gateway's shares

| Test | Change |
|---|---|
| `scripts/gateway-crowd`, the silent route | Its flood of files had been cut from three tokens to two after it failed. **A second reader found that weaker.** The gateway was [fixed](bugs/B311-three-tokens-hold-every-place.md), the flood is back, and a larger one is beside it |
| `StatementMemoryIT.norCanAnotherBankWithItsTokenForARoute` | Its 128 transactions of 1 MiB had come to get 413, and so held nothing. **A second reader found that weaker.** They are now of the largest size, 64 KiB, and two more tokens then send 120 MiB more, so that it stalls 288 MiB of admissible bodies again |

Another reader checked both.

- `scripts/gateway-crowd` is **as strict, with its two floods together.** The first has the three tokens and two files each that B311 describes. The failing version was never committed, so it could not be compared.
  Alone it would prove little now, since B310 raised the places for files from six to eight, and its six connections cannot fill them. The second has 24, and can.
- `StatementMemoryIT` is **as strict** in its assertions and in the bytes that it offers. One token cannot send the old case any more. As before, it passes if every statement gets 429,
  and it does not check how many stalled bodies the gateway holds. By the limits on places, at least 19 of the 112 for a route are refused. The new form was not seen to fail without the fix of B49.
- The ordeal `crowded_memory` of `scripts/nemesis` had the same fault, and has since been mended. Each of its tokens stalled 128 transactions of 1 MiB, which had come to get 413, and so offered 80 MiB of admissible bodies.
  With transactions of 64 KiB and 60 bodies of 2 MiB for a route, it offers 208 again. The ordeal now fails if any body gets an answer other than 429, and it also crowds the gateway with statements first.
  A second reader found it as strict, with 392 of 416 MiB held. It now asserts that most are held. The second crowd's bodies are not checked.

## Blame of a liar's former seat

`FairBlame` allowed blame and evidence only against a node that is faulty now. It now allows them against one that ever was, since `MovingLiar` gives seats back, and what a seat said earlier can be judged later.

A second reader found it **the same for every earlier test, and weaker than its promise for those seats.** Only `MovingLiar` makes a node honest again, and no seed up to 100 draws it.
But a seat that was given back can be blamed or convicted, unnoticed, for what it does honestly afterwards. A liar that keeps moving can so exempt its whole layer.
`HonestVotes` still judges such a seat's votes. To be as strict, the checker would have to know when the message that is blamed was sent.

`PastLies` now tells it. Evidence may convict such a seat only of a batch that it sent while it lied. A process may blame it only within 2 s, not counting pauses, of receiving something that it sent while it lied.
A blame names no message, so two gaps remain: an unjust blame within those 2 s, and a blame for a void batch against a seat that dispersed while it lied. The evidence that goes with the second is checked exactly.
It passed 99 small chaos runs, seeds 101 to 199, each with a moving liar added. A seat was given back in 93 of them, and blamed afterwards in 13.

## Giving back a place at an owner

`OwnerPlaces.giveBack` now takes all of a request's owners, for [B391](bugs/B391-file-with-many-routes.md). `OwnerPlacesTest.placesThatAreGivenBackCanBeTakenAgain` passes a list of its one owner, and is otherwise the same.

`InterbankIT.aRoutesOwnerThatIsSlowHoldsUpNoOtherSendersFile` ignored the routed file's answer, and now requires 503. Nothing else in it has changed.

## The word that a folder is new

Since [B300](bugs/B300-restore-to-before-the-first-journal.md), neither a ledger's youth nor a file that is written by hand says that a folder is new.

| Test | Change |
|---|---|
| `FirstJournalTest` | It gives the word through `NeverPaidFile`. The copy of the word is now a real one, in another folder. The case of a reboot no longer has a boot time to set, so it empties the memory, with and without a new boot |
| `Terminal.ofMember`, `HsmGatewayIT`, `SilentLedgerFixture`, `scripts/nemesis`, `scripts/disk-sweep` | The new folders that they put together are given the word in the new way. No assertion changed |

A second reader found these as strict. The old copy of the word stayed in its place. An unused word that is restored there now counts, and a used one is still tested.

## Tokens and refusals after a restore

| Test | Change |
|---|---|
| `GatewayAccessTest.aSnapshotOfTheDiskLeavesATokenRevoked` | Its steps moved into a helper, and it is no longer expected to fail. The same steps with a reboot are |
| `JournalRecoveryTest.aForgottenKeyThatMovedNothingKeepsItsOutcome` | It only ever had an expiry, and is renamed after that. Its fake ledger now lists refusals, and its signer looks among them as the gateway does |
| `RestoredJournalsIT`, `ForgottenRunsTest` | The first has more payments and assertions. The second passes an empty list of refusals |

A second reader found these as strict. Since then `GreedyRequests` also asks for refusals, and `FalseAttestor` hides them. Neither draws a random number for it.

## Parity pieces that are forwarded

| Test | Change |
|---|---|
| `ForwardedPiecesTest.onlyEachHoldersOwnPieceCompletesABatch` | It asserted that a parity piece does not complete a batch. Since [B307](bugs/B307-seals-too-old-on-a-slow-network.md) it must, so that line became a test of the opposite. A repeated piece and another holder's are refused as before. A second reader found it as strict: the line stated the rule that the fix changes, and a forged parity piece is caught like any other |

Another reader agrees: with two pieces needed, a repeated piece or another holder's would still complete the batch and fail the test.
The same reader found `SlowSealsTest` and `PagesOnASlowLinkTest` **as strict** after [B450](bugs/B450-a-forgery-wastes-forwarded-pieces.md) and [B451](bugs/B451-an-old-total-makes-pages-short.md).
Their older cases only had methods split, and keep their delays, loads and assertions. A throttle in the simulator acts as it did.

## The recovery with a survey

A second reader checked the changes for [B40](bugs/B40-restore-from-backups.md) and [B181](bugs/B181-ready-before-links-break.md).

- The two cases of `RestoreFromBackupsTest` with five of seven disks or marks lost gained the operators' new steps, and are **as strict**. So is `ResumedMemoryTest`, in which only a helper moved.
- The new sweep `withASurveyNoBlockThatWasSeenIsLostWheneverTheDisksAre` accepted any refusal for a lost notarized block. Its comment and the journal said so, but it would have passed if every run had been refused.
  It now accepts a refusal only if the checkers' last final block is on no disk.
- `orderingGoesOnOnceEveryCopyOfANotarizedBlockIsLost` has the same faults, timing and seed, moved into a helper.
  A quorum signs votes to finalize in it, which are all lost, and the checkers call that final. For a recovery that goes back, and only then, `OrderingCheckers.onGoingBack` takes back such blocks, and fails if any orderer has served one.
  A third reader found this as strict for what a client or another layer can have seen. It does excuse a quorum of votes to finalize that no orderer served.

## A cause that no echo shows

`MeasuredDelayTest.aCauseThatNoEchoShowsStretchesItOnceTheChainHasStoppedAndThenForLong` slowed the workers by up to 400 ms. Echoes show that since [B430](bugs/B430-slow-checks-did-not-stretch-the-deadline.md), so the test
would have passed without the rule for a stall. It now delays the votes by 400 ms, with the same limits and seed. The old fault has a test of its own, which allows 14 views where this one allowed 39.

## Attacks that relayed parents made harmless

Since [B351](bugs/B351-voters-fetch-a-liars-block.md) a withheld block spoils no honest turn, so four tests no longer reached the rules that they are about. Each got a further fault, and kept its limits, load and seed.

| Test | What was added | The planted bug that it catches again |
|---|---|---|
| `MeasuredDelayTest.liarsGainNothingByLyingInTheirEchoes` | What is relayed is lost. Without that no echo was asked for, and the test failed | `deadline-stretched-unmeasured` |
| `MeasuredDelayTest.liarsCannotKeepItStretchedOnceTheNetworkHasRecovered` | The same | |
| `MeasuredDelayTest.lateEchoesDoNotHelpLiarsThatSpoilOnlyTheNextTurn` | A second case, in which relayed blocks take 105 ms | `spoiled-turns-stretch-the-deadline` |
| `PrivateNotarizationTest` | A third case, in which relayed blocks are lost | `leader-waits-for-a-nullified-block` |

A second reader found the changes of these last two sections as strict. The new test of slow workers does not assert that the deadline shrinks again, as the older test still does.

## A journal's place, and the gateway's first journal

Since [B502](bugs/B502-a-journal-that-was-stood-in-for.md) a journal has two notes. `JournalRecoveryTest` now picks the count by its name, and its squatter takes the names of both.
Since [B503](bugs/B503-restore-to-before-the-gateways-first-start.md), `GatewayTest.theTokenIsPrivateAndOutlivesARestartButNotItsJournal` asks for the new journal, and the drills run `ceremony never-paid` where they wrote its file by hand.
A second reader found these as strict.

## Holders that answer

`CertificateRoomTest.aLoneBatchThatScatteredJunkMakesDearIsOrderedWithinTheBound` was expected to fail until [B340](bugs/B340-a-lone-dear-batch.md) was fixed. Its forty honest holders are puppets, and now answer `SignAlone` as real ones do.
Its attack, limit and seed are the same, and it still fails if no orderer asks. `ScatteredJunkTest` plays the attack against real holders. A second reader found it as strict, since a puppet answers only when it is asked.

## Reads on a narrow link, and behind a heavy lane

`ReadsBehindBulksTest` at 2 Mbit/s and `SlowSealsTest.aHeavyLaneDoesNotStopReads` must pass with the fixes of [B383](bugs/B383-reads-behind-results-on-a-narrow-link.md) and [B382](bugs/B382-heavy-lane-on-a-slow-network.md).
Their loads, seeds and limits are the same. The first now also waits for its last reads to end, and has a marked case at 1 Mbit/s.
A method of the second can now pay from several members, which only a new case does.
A second reader found both as strict.

## Mixed restores

Two tests of `RestoredJournalsIT` have more steps and checks, for [B500](bugs/B500-a-run-with-no-manifest.md), [B504](bugs/B504-a-settled-transaction-with-no-entry.md) and [B511](bugs/B511-nothing-sent-for-a-lost-run.md). None was removed.

## Whole orderers after a survey

Since [B510](bugs/B510-named-block-passed-over.md) a recovery with a survey changes every orderer. `RestoredOrderersTest.recover` therefore applies the plan to all four, as the command does, where it left out the survivor. No assertion changed. A second reader found it as strict as the new rule allows.

## The note of a vote mark

Since [B513](bugs/B513-a-copy-at-another-path.md) a note is an empty file, named after its network and orderer. Each test of `VoteMarkFileTest` now has a key and a network of its own, and finds the note by that network.
The test without `chown` asks for one note where it asked for one with content. The folder that stands for another user's file is now filled, so that the node cannot delete it. A second reader found these as strict.

That change weakened `markThatMovedAwayAndCameBackNewerIsNoRestore`, as a tester found. The mark that was away shared the machine's note, so no test of the class had a mark above its note ([B285](bugs/B285-moved-mark-seems-old.md)).
It is now written under another network's hash, which stands for another machine, and the test again fails if only a mark that equals the note counts.
Since [B566](bugs/B566-report-on-a-backup-without-a-mark.md), the test of replacing an old copy's mark calls `readOrReplace`, with the same assertions. A second reader found both as strict.

## A deleted log, before the close

Since [B553](bugs/B553-a-close-drops-a-lost-log.md) a close saves a lost log too. `DeletedFilesTest.aWriteAfterTheLogWasDeletedIsKeptWithAllBeforeIt` and `anIdleStoreSavesWhatItsDeletedLogHeld` therefore also read the folder while the store is open. No assertion was removed, and a second reader found them as strict.

## A journal of an unknown format

Format 3 is now the journal's own, so `JournalTest.aJournalOfAnUnknownFormatIsRefusedAndKept` tries 2 and 4 where it tried 3. A second reader found that as strict.

## A journal that has signed

Since [B575](bugs/B575-the-gateway-refuses-its-own-journal.md) only a journal that has signed is chosen, so both journals now sign in `GatewayTest.aJournalThatComesBackAfterANewOneWasMadeIsRefused`, as they did in the tester's case.
A second reader found it weaker, and [B582](bugs/B582-no-journal-was-chosen.md) came through the gap. That bug's test has both of the reader's cases.

## A kill that erased the drill's HSM

SoftHSM runs inside the gateway, and rewrites its token's file at each login. A drill's own SIGKILL left that file empty, which no kill of a client does to a device. A tester showed that with none of our code.
The drill now puts back a file that its kill has emptied, and records it. No fault, limit or seed has changed, and a second reader found it as strict.

## The console's looks during the count of orderers' bytes

*orderers-see-no-data* counted the segments of the chain that the check's own console fetched, a megabyte each, which could feign growth or hide it. Those looks now pause from 20 s before the count. The bound is the same, and a second reader found it as strict.

## Message ids in the tests of routes

Each test of `InterbankIT` makes a new folder for the same member, and two of them sent different payments under the `MsgId` `first`. Since [B519](bugs/B519-a-forgotten-msgid.md) the later one gets `DU01`,
as it must if the folder has lost its journal. Each test's ids now begin with its currency. No assertion, limit or timing has changed. A second reader found it as strict, and the rejection true.

## A cut inside a write

`CurrentLogTest.aCutWhileAWriteIsSyncedIsNoticed` wrote text in place of records, which the fix of [B579](bugs/B579-a-cut-inside-a-write.md) rightly takes for a broken log. It now has a real store write them.
It still cuts 16 bytes, and into the write before, and has more cases. It demands that the first look notices, where the second one used to be enough. A second reader found it **stricter**.

## Ids that all of a member's journals of keys can find

Format 4 is now the journal's own, so `JournalTest.aJournalOfAnUnknownFormatIsRefusedAndKept` tries 2, 3 and 5 where it tried 2 and 4.

The case of `GatewayTest.aJournalThatComesBackAfterANewOneWasMadeIsRefused` that was expected to fail asked for a refusal that nothing on the machine can justify. [B555](bugs/B555-an-earlier-journal-of-keys-comes-back.md) is now met in the recovery,
so `RestoredJournalsIT` asserts that the key is paid once, in steps that were added to one of its tests. A new test that is expected to fail shows what is left.

`LinksFixture.bareTls` and the fault runs' strangers name the link's revision, as every peer must since [B595](bugs/B595-an-earlier-build-connects.md). No assertion has changed.

A second reader judged these:

- `JournalTest` is **stricter**. It still tries a format on each side of its own, and now the one just before.
- `LinksFixture.bareTls` is **as strict**. It names what a true peer names, and the tests that read a challenge or deliver a message through it show that no refusal comes from the name.
- The replaced case of `GatewayTest` was **weaker**: nothing showed any more that its own earlier journal, which no choice keeps out, recovers before it signs. `anEarlierJournalThatNoChoiceKeepsOutRecoversInFull` now does, with the same steps.
- The steps in `RestoredJournalsIT` were **too lenient**: they passed if every journal made the same ids. Since [B627](bugs/B627-two-journals-with-one-fingerprint.md) the retry must get an error, and at most one of the two keys `key-forgotten`. Its older assertions are unchanged.
  The steps also paid to account 111 and from 112, whose gains `aPendingFileRejectsNoPaymentOnAnOlderRecord` asserts, so that test failed when the whole class ran. They now use accounts 130 to 133.

A third reader compared those two edits of `RestoredJournalsIT` with what was there before:

- The assertions are **stricter**. The retry could get 200, and now must get one of two errors. The other payer's request was excused whenever it got `key-forgotten`, and now only if the retry did not.
  The one gain of 10 and the transaction's id are still demanded. A right gateway fails only if both keys' fingerprints agree, once in 17 million runs.
- The move to accounts 130 to 133 is **as strict**. Amounts, keys and expected gains are the same, the two payers still differ, and no other test of the class uses those accounts.

That reader then added steps to the same test, for [B645](bugs/B645-a-key-used-elsewhere-was-missed.md), on accounts 134 to 138. No earlier assertion has changed, and another reader found the test **stricter**.

## Answers that name a lane's earlier batches

Since [B569](bugs/B569-turns-to-be-signed-alone.md), a holder's answer to `SignAlone` also names the lane's earlier batches. The scripted holders of that bug's test in `CertificateRoomTest` now do so too, and
`HoldingTest` shows that real ones do. Its load, timing and limit are the same. `DelayJumpTest` lost its mark, and gained four cases. A second reader found it **as strict**: its holders match the real ones, and both cases fail with the old classes.
The same reader found the new `soIsARunOfTwoProcesses` too lenient, since its holders sign twice a tick. `ScatteredJunkTest` has that load with real holders, for [B640](bugs/B640-two-processes-behind-full-blocks.md).

## A run with neither file nor manifest

`MixedRestoreTest.aRunWithNeitherFileNorManifestIsInDoubtBeforeTheJournalIsOpened` was expected to fail for [B511](bugs/B511-nothing-sent-for-a-lost-run.md), and called a method that the fix removes.
`ExitCodeTest.aMistypedRetryIsInDoubtThoughItsFileAndItsManifestAreGone` runs the command itself, with and without `--run`, and asserts its exit code.
The shared set-up of `RestoredJournalsIT.WhenAnotherCopyHasPaid` has five more files, for [B602](bugs/B602-one-msgid-in-one-second.md), [B601](bugs/B601-an-old-rejection-in-a-pending-file.md) and [B556](bugs/B556-one-run-name-in-two-folders.md). No earlier assertion has changed.

A second reader found B511's new test stricter: it has less evidence of a run (an empty journal, in a folder that was declared new), it asserts the exit code, and the test beside it is its control.
The set-up was not quite as strict. A check had come before `pay` of the declined file, so that `pay` was no longer the first step to meet the copy. It is first again.
The new files also used the accounts 110 to 112, as another test of the class does, so the class failed when it was run whole. They now use 140 to 142.
`JournalPlaceTest` only gained a test.

## A part of a forgotten file

`RestoredJournalsIT.aForgottenFileKeepsItsMessageIdAndItsRefusals` demanded `DU01` for a file with fewer payments than a forgotten one. The ledger cannot tell that file from one that has paid, as [B602](bugs/B602-one-msgid-in-one-second.md) shows.
The test now demands exactly its true statuses, and `DU01` while the journal has the first file. It also tries a new payment beside a paid one, and another amount, and still demands that nothing more is paid.
A second reader found that **weaker,** since the old assertion was P68's. It is back as the marked test of [B631](bugs/B631-a-part-of-a-forgotten-file.md).

## Two processes behind full blocks

With the partial fix of [B640](bugs/B640-two-processes-behind-full-blocks.md), its test in `ScatteredJunkTest` lost its mark. Its load, timing and limit are the same. A new case with a stall carries the mark. A second reader found it **as strict**.

## One more name for a folder behind a link

`JournalPlaceTest.aFolderAboveTheWorkingOneIsKnownByTheLinkToo` demanded exactly two names for `cd LINK/sub; --dir ..`. It now demands exactly those and the whole path, which [B662](bugs/B662-one-target-beside-the-link.md) adds.
A second reader found it **as strict.** The inputs are the same, the list is still exact and ordered, both old names are in it, and the other two assertions are untouched.

## A working folder that becomes a link

`JournalPlaceTest.aStandInSharesANameThoughTheWorkingFolderWasNoLinkAtFirst` was marked, and demanded that two folders share a name. The fix of [B664](bugs/B664-a-working-folder-that-becomes-a-link.md) reads a name without noting it.
So `ReplacedWorkingFolderTest` replaces it, with the same folders, and demands the outcome: the journal that comes back is not trusted. A second reader found it **as strict**, since sharing a name was only a means to that.

## An IBAN that has moved

With the partial fix of [B652](bugs/B652-forgotten-by-number-then-a-moved-iban.md), its test lost its mark, kept its assertion and gained four. A new case carries the mark, and the shared setup has one more IBAN and payment for it. A second reader found it **as strict**.

## A late blame for a forwarded piece

`PastLies` excused any blame of a seat that was given back for 2 s after any message that it sent while it lied. That failed a true blame in [B675](bugs/B675-a-late-check-of-a-forwarded-piece.md).
A blame for a bad piece now needs a piece that really is bad, which this accuser received from that liar, and each such piece excuses one blame. Only a forwarded piece, or its false header, excuses one after the 2 s. Other blames are judged as before.
That is stricter within the 2 s. After them it admits one blame for each forwarded forgery that has not been blamed, and cannot tell whether the blame is for that forgery.

`CheckersTest.blameOfAReclaimedNodeOnceItsLiesHaveBeenChecked` demanded that an empty answer excuse a blame for a bad piece. It now demands that this blame is caught, and shows the 2 s with another fault. Its other assertions stand.
A second reader agreed that the old rule was wrong, and found the new one as strict as it can be while a blame names no message.

## A bank's name counts again

The fix of [B651](bugs/B651-another-name-for-a-bank.md) was undone for [B673](bugs/B673-equal-codes-of-two-banks.md). `Pain001Test.aBanksNameCountsOnlyIfItHasNoCode` keeps its four cases and what each demands.
The one with an equal BIC and another name is now the last, and is expected to fail. The other three are controls, which must pass. A second reader found it **as strict**.

## The warning about a vote mark that was rolled back

*no-false-loss* of `scripts/nemesis` took any line with the word "damaged" for a claim of damage. So it failed when the run itself had rolled back an orderer's vote mark, and the orderer said that the mark was "missing, damaged or old".
That warning is now judged by itself, and is lawful only from the first process after that node's mark was rolled back, or one that started within 10 s of it. It used to pass after damage to the data alone, and no longer does. A forged record shows that the check can fail.
A second reader agreed that the old check was wrong, and found a first replacement **weaker**, since its excuse lasted until the next harm. The limit of 10 s came of that, and another reader saw it reject the later restarts of the real records.

## The list of runs

Two assertions of `MixedRestoreTest` follow the message of [B683](bugs/B683-one-run-advised-among-several.md). One named a phrase, and now names the rival run and its count. The other named a run, and now its count too.
A second reader found the first **stricter**, and the second **as strict** for the new behaviour. It no longer guards the ranking of B682, since the right run is listed either way.

## A bank's name, and a repeat's date

`Pain001Test.aBanksNameCountsOnlyIfItHasNoCode` became `aFileIsTheSameWhileItsAgentsShowOneBic`. Its row for an agent with only the debtor's bank's name now expects another bank, since that was [B750](bugs/B750-a-bank-of-the-same-name.md).
`BankFilesIT`'s repeat that is dated ahead now expects `DU04` with the words "this or another payment", for [B751](bugs/B751-next-months-rent-was-paid.md).
A second reader found both **as strict**: the other three rows demand what they did, the row that changed demanded the bug, and the repeat still must not be paid or called unpaid.

## The echo and recovery from the logs

The second reader's verdicts follow the table.

| Was | Now |
|---|---|
| `OldDiskTest.oneOrdererOnASnapshotOfItsWholeMachineBesideAThirdOfLiarsForksNothing` (B75, marked) | `ForkedOrderingTest.oneOrdererOnASnapshot…SavesNoRivalTransfer`: the same fork under a whole ledger, also with 31 orderers |
| `ResumedMemoryTest.itIsNotReadyEvenBeforeItHasNoticedAnything` (B181, marked) | `itIsNeverIntactThroughABlockWhosePieceItForgot`, for the claim that `ready` now makes |
| `RestoredOrderersTest.itIsRefusedIfTheExecutorsThatSealedABlockWereResumedFromMemory` (B421, marked), and its control with restarts | Two cases with f resumed executors. All of them at once is beyond the fault model |
| `RestoreFromBackupsTest.orderingGoesOnOnce…AndTheExecutorsHaveRestarted` (B40, marked), whose executors were a flag | `AllOrderersWipedTest`, in which real executors lose power |
| The cases of those two classes that expected a refusal because no orderer held a block, also at the end of a bridge | They must now recover, and keep all that was attested. The sweep allows no refusal. Recoveries get 10 s where they had 2 s or were refused |
| The cases on vouching in `RestoreFromBackupsTest`, `InterruptedRecoveryTest`, `RestoredFolderReportTest` and `CeremonyIT`; `nobodyAnswersWhileAnOrdererCanStillTellItOfABlock`; `itIsRefusedWithoutTheAnswerOfOneStorageNode` | Deleted with the option and the rules that they tested |
| `NamedBlockStandsTest`, whose block was final only through a lost descendant | The same four disks, with that block as the base |
| `OrderingTakenOverTest.overAThird…CanHaveTheSameMoneySpentTwice` | The same attack, in which neither transfer may be saved |
| `HistoryCheckerTest.savedWithOneNodeTooFew` and the campaign's `no-quorum-execution`, with nine executors away | Five away |
| The first form of `OrderingFailuresIT.rivalTransfers…`, which paused each pair of executors. Once a pair never logged its branch, probably because a block of the other waited in its socket | Each pair is killed, all four seats lie, and a branch also takes its member's disperser's batches. Its two finalizations then differ in view and convict no single orderer, so the check that `status` shows a conviction has moved to `ConvictedExecutorIT` |
| `OneChain`'s rule that a recovery gives up no block that was served | It gives up none that was attested, and orderers are held to their earlier votes |

A second reader, who wrote none of these, compared them with 9fc37213's.

| Row | Verdict |
|---|---|
| B75 | As strict, for the promise that replaced it. The old test forbade the fork, which no rule can. The new one demands that both sides finalize, and that neither transfer is saved |
| B181 | As strict for the new claim, which is judged at the first event that passes the block. A bare `ready` is no longer judged, on purpose |
| B421 | As strict at the new threshold: one resumed and one absent executor are refused. The old control had no successor, so `itIsRefusedIfAllWereResumedFromMemoryAndThenLostTheirMarks…` was added |
| B40 | Stricter, with real executors and load. It gave up one second of blocks at most, which hid [B841](bugs/B841-holders-waited-on-a-given-up-branch.md). `GivenUpBranchTest` was added |
| Refusals that became recoveries | Stricter. The longer wait covers the 2 s before orderers ask executors. The bridge case no longer shows that the executors took those blocks, since they attest none |
| Vouching, and the two cases of the old survey | Rightly deleted: each tested only what is gone |
| `NamedBlockStandsTest`, `OrderingTakenOverTest` | As strict. The second now also demands that both sides finalize |
| `savedWithOneNodeTooFew`, `no-quorum-execution` | Stricter |
| `OrderingFailuresIT.rivalTransfers…`, by another reader | As strict on the fork, the alarm and the transfers. The demand for a conviction was wrong for two views, but its successor convicts an executor, so this test now passes with no orderer shown as convicted |
| `OneChain` | Weaker by design. Where forks are allowed it checks only what is attested, and the checker of votes stands in for the rest. In `RestoreFromBackupsTest`, which has no executors, the base is the follower's head by construction |

## `pay` and `account import` without journals

`Paying` and `RacingRuns` run in `SettlementIT`, on real nodes.

| Deleted | Its promise is now tested by |
|---|---|
| `ForgottenRunsTest`, `MixedRestoreTest`, `FirstJournalTest`, and the cases of `pay` in `RestoredJournalsIT`: no copy of a folder pays again, or retries a refusal unasked | `Paying.severalFoldersAtOnceAndOneWithAnOldCachePayARunOnceAndAgree`, the deleted cache in `anEditedFilePaysOnlyItsNewRowsAndMayNotChangeOneThatWasPaid`, and `RacingRuns`, in which every process has a cache of its own |
| `PaymentRunMatcherTest`: a file that may be an edit must name its run | `Paying.aCopyThatASpreadsheetOrAClerkHasChanged...`, `RacingRuns.ofTwoFormsOfAFile...` and `aRunThatWasGivenUp...`. They also demand that no name is advised |
| `Paying.afterTheWindowOnlyWhatIsProvenToHaveExpired...`, which planted transactions in a journal | `RacingRuns.aRowThatWasTakenOutOfAKilledRunIsNeverPaid` and `anEditThatOvertakesSignedPayments...`. Expiry is in `PaymentKeysTest` |
| `Paying.aProblemThatShowsOnlyAfterRowsWerePaid...` | Rows are checked only once now, before any is sent. `RacingRuns.anEditThatIsOvertakenByTheRowItChanged...` has the one problem that can still show late |
| `Paying.aRowThatTheLedgerRefusedStaysRefusedUnlessItIsRetried` | `RacingRuns.aRefusalIsFinalInEveryProcess...` |
| Two cases of `AccountImportIT` that planted a transaction in its journal | `twoImportsAtOnceFromTwoFolders...` and `aRowThatIsChangedWhileItsImportIsPaused...`. A changed row no longer waits for the old one to expire, since only one of them can open the account |
| Five cases of `RememberedFloorTest`, and the restored floor in `RestoredJournalsIT` ([B197](bugs/B197-restored-floor-file.md)) | `StaleExecutorsIT.aFolderThatWasRestoredStillReflectsTheTransferThatItReported` |
| Two cases of `ExitCodeTest` about folders that are known to be new | `aMistypedLineIsInDoubtSinceAnyFolderMayHavePaidItsFile` |

A second reader, who wrote none of them, compared these with 9fc37213's, row by row.

| Row | As strict? |
|---|---|
| Restores | For new runs, yes. For runs of 0.2.0, nothing had replaced the tests of forgotten refusals and memos, and the code failed them ([B822](bugs/B822-a-forgotten-refusal-was-paid.md)). Added: `StaleOldJournalsIT` and `Paying.aRowWithAnotherMemo...`. Two old demands are dropped, and `pay` stops where it went on: a run that no folder knows is not recognised without its name, and two offices cannot share a name |
| The matcher | Stricter: every file that had to ask still does, and so does one with other amounts in another path |
| The window | Yes, between the three tests. None lets a signed row of `pay` itself expire; `killedInTheMiddle...` leaves some in flight |
| A problem after rows were paid | No: nothing had an account go bad in a half-paid run. Added: `RacingRuns.theCommandRetriesARefusal...` |
| Refusals | No: no test gave the command `--retry-refused` any more. The same new test does |
| `account import` | Yes. `killedAgainAndAgain...` covers what was signed and never sent |
| The floor | Yes. The five cases were of the detector, and the new test demands the fresh balance itself, with three stale executors of four |
| Exit codes | Stricter: it demands 3 in every folder |

## The gateway's journal

The journal and its detectors are gone, and so are `KeyMarkTest`, `GatewayTest`'s tests of the chosen journal and of `id:` keys, and the gateway's part of `UnreadableDataIT`.
`ReplicasIT` and `ReplicasUnderFaultsIT` demand the first answer from restored, cloned and emptied folders. `RevocationTest` replaces `GatewayAccessTest`'s tests of marks and of the machine's memory.
`GatewayIT.aBulkThatRanWhileTheGatewayWasDeadIsNotPaidAgain` became two tests, of a transfer that runs and of a bulk that is opened meanwhile, since no transfer of a bulk is sent before its opening is saved.
`GatewayIT` no longer reads a floor from the disk, so `StaleExecutorsIT` alone shows that the floor binds after a kill.

A second reader found these **weaker in two ways, now mended**. `UnreadableDataIT` had also lost its check of the gateway's unit, which hid [B800](bugs/B800-a-gateway-restarted-for-ever.md).
And no test retried a routed payment from a lost folder once its route was spent or frozen, as `LostCacheIT` now does. The rest is as strict, but for two changes of the product:
a retry's receipt may have a newer seal, and a token outlives its folder's cache.

`GatewayKeysIT.nothingRunsAfterItsDeadlineThoughItWasSentBefore` paused two of four orderers. One of the others once proposed the transfer 2.8 s before its deadline,
so it rightly settled. The test now pauses all four, and demands the same. A second reader agreed that **the old test was wrong**, since a deadline binds the block's time, and found the new one **as strict**: no assertion or wait changed.

## The payment journal's own tests

`JournalTest`, `JournalRecoveryTest` (with the marks of B85 and B86), `JournalPlaceTest`, `MachineMemoryTest`, `PageThrottleTest` and `ReplacedWorkingFolderTest` went with the code that they tested.
Their promise, that no copy of a payer's disk pays twice, is now in `PaymentKeysTest` and in the tests of replicas and runs on real processes.
A second reader found that **as strict**. Racing callers, damaged files, an unsigned request's key, a displaced id, a stranger's copy, and the kept refusals and expiries each have a successor.
The other tests were of the detectors themselves.

## Bank files without a journal

A second reader found these **weaker in three ways, now mended**. `LostCacheIT` takes the cache from under a running gateway, as the two tests of a missing journal did. It also demands,
after a loss, `DU01` for parts of a file, the same report from `--check`, and a refusal that outlasts both later funds and another file's payment. The file that puts off a payment is tested again.

| Gone | In its place |
|---|---|
| `FileJournalTest`, `PaymentFingerprintsTest`, `BankFilesIT`'s two tests of a missing journal, and the files' cases of `RestoredJournalsIT` | `BankFileReplicasIT`: with deleted and old caches, kills and a moved IBAN, every answer to a file is the same, and matches the payee's statement. `OldBankFilesIT` has the ids' fingerprints |
| `aPaymentWhoseOutcomeIsUnknownIsNotSignedAgainForAnotherFile` | `aPaymentWhoseOutcomeIsUnknownIsPaidByOnlyOneOfItsFiles`. Both files are now pending, and the balance is the same |
| `aFileThatPutsOffAPendingPaymentDoesNotSendIt` | A test of that name in `BankFileEnquiriesIT` |
| The half of `whatExpiredOrWasRefusedStays...` about `AB03` | `BankFileEnquiriesIT`: a pending file is finished or cancelled elsewhere, and a rejection outlasts its cause |
| `AM04` for an IBAN's next holder that reuses an id by number | `DU04`, which is stricter |

Two drafts of `BankFileReplicasIT` were wrong. One sent more files at once than a caller may. The other looked in the statement for the number of the IBAN's new holder, which is shown by that IBAN. We first blamed a load that ended too soon, so it now also goes on until that holder has paid.
## Seeds side by side

`HeavyMemberTest` and `BurstBeforeTenLeadersTest` looped over seeds 1 to 4, and now have one case for each, with the same load and bound. Four cases share a heap of 12 GiB, where one had 3 GiB. A second reader found it as strict: seeds, load, faults and bound are those of 9fc37213, and the time is simulated.

## Tests that five live executors, or a given-up attestation, made possible

With [the echo](echo.md), saving needs nine executors, and only confirmed blocks are finished. No seed, load or deadline changed.

| Was | Is |
|---|---|
| `ReplayTurnsTest` and `TwoSnapshotsTest` cut eight executors off, and let five go on | The same cuts let echoes and blocks through, and turn requests for chunks into refusals, as quick as a link that is down. The ledgers fall behind as before. `TwoSnapshotsTest` also withholds pieces until each snapshot is adopted |
| `AttestationTest.fourExecutorsRunOn…` crashed nine | It crashes one and cuts off the ledgers of eight, with the same assertions. `EchoTest.eightFinishNothing…` has real crashes |
| `IndexRepairTest.theIndexerSignsCurrentBlocks…` crashed two of four | One is crashed, and one neither attests nor answers, so every seal still needs the indexer |
| Two of `ExecutionTakenOverTest` had five liars that echo nothing | They echo. A new case shows that they can stop the ledger otherwise |
| `IndexerRecoveryTest` kept block 1 from a replay, and demanded that no block was replayed | A replay now reads its own log, so the first batch is kept from it, and no block with an entry may be replayed |
| `GivenUpCheckpointTest`, `GivenUpAttestationTest` and `AttestationTest.anAttestationAboveTheBlockNamedInASurvey…` began with a given-up block that had been attested | `ForkTest.aDiskWithGivenUpBlocks…` has one executor alone log and apply such blocks, and demands more than a halt: true roots, the whole feed and no evidence against it. `BlockLogTest.aCheckpointAtTheTip…` has only moved, to thirteen executors |
| Those tests took the disk of another network's run, which now stands for five faulty executors | `ForkTest.anExecutorThatHasFinishedAnotherChainHalts` demands the halt, and no answer to a read. It no longer demands that the node hides what it attested |
| `FloodAndPauseTest` was marked for [B666](bugs/B666-a-backlog-behind-silent-holders.md) | It passes unchanged, and so lost its mark. The bug has no fix |
| `SilentSourcesTest` silenced the two orderers that an executor asks | It asks four, and all four are silenced |
| `CatchUpTest.answerThatIsTooLong…` demanded that two parts arrive in order, which links do not promise | It sorts them by their numbers first |

The second reader of the echo's tests compared these. `FloodAndPauseTest` is judged [below](#checkers-marks-and-planted-bugs-after-the-echo).

| Row | Verdict |
|---|---|
| B676 and B680 | As strict: the index, the roots and the evidence are judged with and without a snapshot, and a halt no longer passes. Two attestations of one height still convict, and rightly, since an honest executor now signs only one |
| `anExecutorThatHasFinishedAnotherChainHalts` | It lacked the old demand that the halt outlasts a restart, and a disk of 0.2.0, which can truly hold given-up blocks. Both were added, and pass. Such a node still shows what it attested |
| `ReplayTurnsTest`, `TwoSnapshotsTest` | As strict. A refusal stands for a link that is down, and `RefusingPeersTest` has the silent peer. Withholding pieces only forces the snapshots that the test is about |
| `IndexerRecoveryTest` | As strict in effect: the empty blocks that a replay may now pass hold no entry |
| `AttestationTest`, `IndexRepairTest`, `ExecutionTakenOverTest`, `SilentSourcesTest`, `CatchUpTest` | As strict, with the same assertions |

## A command whose two executors are down

`MemberCommandsIT.commandTurnsToTheOtherExecutorsWhenThoseItDialledAreDown` killed two of four executors, which now stops saving. One is killed, and the command is given a dead address for the other,
so it still reaches neither. A second reader agreed that **the old test was wrong**, since two executors of four can save nothing, and found the new one **as strict**: both first choices refuse the command, which must still succeed in the same time.

## The checker of pieces

`KeptPieces` now finds a piece on a disk by its whole encoding, and not by its data alone ([B845](bugs/B845-a-header-taken-for-a-piece.md)). A second reader agreed that **the old checker was wrong**, and found the new one **stricter**: a stored piece holds that whole encoding, and a piece that is not found fails the checks of promises and of recovery.

## nemesis on payment keys

| Before | Now |
|---|---|
| *signed-once* demanded one id in all answers to a key | A key may have several attempts. All its final answers must have one id and outcome, now also for a row of `pay`, and a request with its own id may never show another. A watched attempt that lost must be `key-taken`, `conflict`, `expired` in due time, or still unknown |
| `AB03` was a lawful status of a new bank file | It is not |
| A restored journal could put callers off for 307 s, and a damaged or missing one could refuse to start | The gateway must start after every harm, and every request must end within the usual bound. One caller tells each of those stories, where three or four did to fill the waits. `replicas/` adds more |
| *unordered-pieces-go* allowed no piece beyond the audit's batches | The same, unless all orderers were wiped. Then it allows as many more as a holder took between the last demand for progress and the wipe |
| `scripts/examine-gateway` | It is deleted. `nemesis` has each of its checks: *one-outcome*, *goes-on*, *paid-once*, *right-feed*, *status-is-true*, *right-read*, *read-your-saves* and *stream-no-gap-or-repeat* |

A second reader compared these with 9fc37213's, by reading only.

| Row | Verdict |
|---|---|
| *signed-once* | The old check is wrong for keys, which may have several attempts. As strict: final answers must agree, *paid-once* is unchanged, and the doctor forges each new case |
| `AB03` | Stricter |
| Restores | The demands are stricter, but **the load is lighter**: three callers tell these stories where ten did, and nobody compared the harms in a run. Restoring `TELLERS` would mend that. Two runs with no name also no longer share a payee, which `pay` now refuses |
| *unordered-pieces-go* | The same without a wipe, and P76 keeps the pieces of given-up blocks. **After a wipe it is looser than P76**: the allowance also counts pieces that stayed ordered, and a holder's whole count if its first metrics went unanswered. It should be the batches in the orderers' final blocks above the base |
| `scripts/examine-gateway` | As strict. All seven checks have a successor, and "streams end" demands the whole stream |

## Two checks that were wrong in the first whole run

| Check | Why it was wrong | Now |
|---|---|---|
| `no-key-used-twice` in nemesis demanded that the audit exit with 0 | The audit exits with 1 if any executor signed a false root, as the scripted liar had at 73 heights | It demands 1 exactly if an executor differs. `audit-agrees` demands that only liars do |
| The variant `no-echo` in `spec/` broke another promise first | It let a log restart at any block, which only an echo can cause | No log restarts in it, and it breaks `oneBranch` |

A second reader agreed that **both were wrong**, and found both replacements **as strict**. The audit's 1 is its documented answer to a false root, while a key used twice, a wrong root and an honest executor that differs each still fail.
The model's change only takes steps from the one variant that must fail, so its trace was possible before, and no variant that must hold changed.

## Checkers, marks and planted bugs after the echo

A second reader compared these with 9fc37213's, by reading only.

| Change | Verdict |
|---|---|
| `HonestVotes` excuses a pruned vote up to the highest finalized view, and no longer the tip's | The old bound is wrong under forks, where the tip is only what is attested. It is the same without forks or recoveries, and the vote must still have been synced. **Slightly weaker** after a recovery, since `OneChain.forgetAbove` does not lower that view |
| `FloodAndPauseTest` lost its mark for B666 | Stricter as a test, with the same seed, faults and limit. But **no test reaches B666 now**, and it is open. That takes a new search, and a marked case beside this one |
| `ScatteredJunkTest` takes its pace from `LanePace` | As strict: for two processes the formula and the bound are the old ones, and none holds back |
| Its new marked case of three replicas tries four settings, where it tried one | **Weaker**: it stops at the first that fails, so the first form's setting, 45 ms with a lag of two ticks, is no longer guarded. Each setting should be a case, marked only if it fails |
| The planted bug `piece-deleted-early` moved to `PieceDeleter` | It fits the new rule of deletion. **Weaker in one way**: the old line in `PieceStore.forgetPassed` still decides what is listed as expired, and nothing is planted there. The old bug should return under another name |
| `recovery-keeps-old-certificates` replaced `recovery-keeps-the-last-nullification` | As strict. The old line is gone, and the new bug keeps nullifications and notarizations alike |

## What was mended after that reading

The restore stories have their ten callers again. `OneChain` lowers its finalized view in a recovery. The first setting of three replicas on slower links is a test of its own.
The planted bug in `PieceStore` is back as `piece-listed-early`: chaos seed 1 catches it, and `ExpiryTest` no longer does.
Still weaker are the count of pieces after all orderers are wiped, a test that reaches B666, and a convicted orderer in `status` on real processes.

## A lie that chaos seldom told

`ChaosRunTest` demands that its 60 seeds tell `false-entries`, and twice an unrelated change moved the draws so that none did. No promise was broken. The test, its seeds and its limits are unchanged:
the generator now draws that lie six times as often, but not for the workloads of pinned seeds.

## Tokens on slow links, and quick commands

| Test | Change |
|---|---|
| `RevocationTest.aGatewayThatMayHaveMissedARevocation…` | The lag is still a second over the documented limit, which [B783](bugs/B783-tokens-on-slow-links.md) moved from 15 s to 40 |
| `PaymentKeysTest.aRestartReadsOnlyWhatItHasMissed` | A restart reads one entry again ([B850](bugs/B850-a-cache-from-another-copy.md)) |
| `ExitCodeTest.anErrorOfTheJvmIsNoRefusal` | It runs `help`, since `status` on an empty folder no longer loads the library that the test removes |
## More places in the gateway

`RequestLimitsTest.theBodiesOfAllRequestsFitInTheHeap` multiplied each class's places by its largest body. It was older than the budget of memory, which charges a body as it arrives, and
it would have allowed no more places. It is gone. `callersThatFillEveryClassWithTheLargestBodiesHoldLessThanHalfTheHeap`, which is unchanged, checks the bound that is enforced.
`GatewayTest.aFullLaneSaysSoAndHoldsUpNoOther` pads its nine bulks, so that they stay in the class that gives a caller eight places.
The flood of connections in `scripts/gateway-crowd` doubled to 12,000 along with the limit, which it would otherwise no longer exceed.

## Simulated links apply the real rule

| Test | Change |
|---|---|
| `InboundPolicyTest` | It is `LinkRuleTest`, in `protocol`, with the same two cases. The first also tries an outsider |
| `BadProposalTest.twoProposalsEndTheViewAndAreKept…` | A member asks for the evidence, where an orderer did. No real link ever carried that answer to an orderer |
## Early proposals

`ReservationTest.restartedOrWipedOrdererCarriesTheQuorumWhileTheBucketsAreEmpty` now has its puppets repeat their acknowledgements and progress to the restarted orderer, as real holders and executors do.
Without that the orderer led with an empty pool and the spare filled up, which failed four of the seeds 1 to 10 before any proposal was early. Its seed, load, timing and assertions are unchanged.

## Second reading of the speed work and of epochs

A model that wrote none of these changes read their diffs. It ran no planted bug.

| Change | Verdict |
|---|---|
| `false-entries` drawn six times as often | **Accepted, but it is a change of workload after a failure.** What failed was a demand for coverage, and no checker changed. Each other lie now has 1/23 of the draws where it had 1/18, and the test can still fail by chance. `EveryLieTest` tells that lie for certain |
| `RevocationTest` | As strict against a weaker limit, which the changelog states. `token revoke` waits by the same constant, so P61 holds. The test no longer pins the number |
| `PaymentKeysTest`, `ExitCodeTest`, `LinkRuleTest`, `BadProposalTest`, `gateway-crowd` | As strict |
| `RequestLimitsTest` | Accepted. The test that remains checks the budget alone. That bodies are charged to it is left to the ordeal `crowded_memory`, which passed on `8abf96cc` |
| `GatewayTest.aFullLane…` | As strict for long bulks. It does not fill the new class of short ones |
| `ReservationTest` | Accepted. `Acknowledger` and `ExecutionReporter` do send both on connection, and the fixture does so later than they would |
| `scripts/examine`, deleted in `772d5aa6` with no entry here | **Weaker.** No test ran it, but it alone judged the full-size campaign's record with no code of the ledger's. `nemesis` judges only its own small networks |
| `scripts/disk-sweep` in `ea60fba2`, with no entry here | Stricter: a retry must pay at once |

## Two checks of nemesis that objected to the truth

Neither run was repeated for them. A second reader, a model that wrote neither, found both old demands wrong, and the new ones right by P65, with two remarks.
A newcomer is recorded as a harm to its seat's disk, so that seat's later claims of a lost disk pass too. And `/ready` can be 200 while no payment can be stored.

- *ready-is-true* demanded 503 after 31 s without any layer's quorum. But empty blocks are sealed without storage, and the record had reads under seals a third of a second old.
  While only storage lacks its quorum, 200 now needs a block of the last 31 s in the record. For the other layers nothing changed.
- *no-false-loss* now lets a newcomer say that its vote mark is missing, on its first start and on the start after that was killed. It has none yet.

## Wiped orderers in a later epoch

A second reader found this as strict. Before it stops wiped orderers for their reports, `nemesis` now waits until they are in the present epoch, as the survey demands. It waited only for their ports. The limit is unchanged.

## The second judge of records

`scripts/examine` is deleted, since `nemesis` makes its checks. That is weaker in one way: a full-size campaign is now judged only by `granary check`, which shares code with the ledger.

## Members and observers

A second reader found both as strict. Only simulated links were tested for the second, so `EpochLinksTest` now has a replaced key send throughout a handover.

- `AmendmentsTest` demanded `unsupported` for observers and new client keys. It now demands that they pass, and that their misuses are refused.
- The simulator's links delivered a retired client key's messages until they closed, and seed 1007 blamed an honest client for that. Simulated and real links now both stop at once.

## Tests of the windows' sizes

The spare's window grew from 16,384 to 28,672, and a block's weight now follows the capacity. Three tests pinned the old sizes, and pin the new ones as exactly.
`BackPressureTest.stalledExecutionStopsTheSpareFirstAndTheReservationsAfterIt` expects 14,000 and 18,000 of the same 32,000. `ReservationTest.blockThatTakesAllThatIsLeftGetsAVoteOnceExecutionHasRoom`
fills the window with two blocks. `BlockBudgetTest` checks a block's cap at four capacities. The simulator's `KeptReservations` has the new rule, in its own arithmetic.

A second reader found these as strict. Two lanes of equal rate fill 28,672 with 14,000 each, and the reservation then takes 4,000 more.
`KeptReservations` now allows a spare that is in debt after a lowered capacity, but no block may draw on it.

## The joint recovery

It was replaced by [a change of epoch](epoch-recovery.md). A second reader compared the tests before and after, but went only by the names of `InterruptedRecoveryTest`'s and `RestoredFolderReportTest`'s cases.
Four things were weaker, apart from the promise that is gone. All four are mended, and the product passed unchanged.

- With `allowRecoveries`, an orderer could serve a block that was given up, for ever. `OneChain` now forbids that once it has the handover.
- Two thirds of the disks were lost only in epoch 1, and only with the rest cut off. `twoThirdsMayBeLostInTheFirstEpoch…` has the old sweep's other cases, on the same 30 seeds.
- With more than f intact orderers, the old recovery needed no executor's log. `theIntactOrderersChainIsKept…` wipes them all, and demands the whole chain. That now takes `--force`.
- "Below the last block" would pass orderers that voted after an abandoned recovery. The test now forbids any vote from a lost disk.

| Deleted or changed | Now |
|---|---|
| Ordering's `RestoreFromBackupsTest` | The testbed's, with real executors and all checkers. Its two sweeps of lost disks are one with two losses, on the same 30 seeds. Ordering is held to one chain in each epoch (`allowRecoveries`), and every block that is final on any orderer's or executor's disk must be kept. **One promise is gone:** with more than f intact orderers, the old recovery also kept a block whose votes to finalize had been sent, though no node had stored it as final. No client can have a receipt of such a block |
| Its cases on stale, missing and abandoned reports | `RecoveryTest`: rival rounds, a second wipe, a copy of a disk with a listed nonce, flawed plans |
| `NamedBlockStandsTest` | It is in the testbed, with the same four disks and assertions, and with real executors |
| The planted bug `recovery-keeps-old-certificates` | Its line is gone, since no certificate counts in the next epoch |
| `LastFinal` in `BlockLogTest`, `RestoredOrderersTest` and `OrderingFailuresIT` | The message is gone. The first two read the same record from the disk, and the third asks for the tip |
| `EnteringTest`'s two joint recoveries | `RecoveryTest.itWorksInALaterEpochWithAVacantSeat…` |
| `InterruptedRecoveryTest`, `RestoredFolderReportTest`, three cases of `VoteMarkFileTest`, one of `NodeConfigTest` | The notes, guards and stand-in marks are gone. `everyNodeMayLosePowerAtEachStep` and `aBackupWithBlocksThatWereGivenUp…` test what they were for |
| `AllOrderersWipedTest`, `RestoredOrderersTest`, `OrderingFailuresIT`, `CeremonyIT` | The same faults, with the new steps. The fork of `OrderingFailuresIT` is now recovered from too. After an abandoned recovery, orderers may be below the last block, since they no longer jump to it |
| `GivenUpBranchTest`'s second case | A late executor can no longer cause a rival branch, so orderers now grow one above a second stop's base |

## Chunks, versions, receipts and orderers' files

A second reader found those on chunks, `nemesis` and `TruthfulReadiness` as strict. `nemesis` now never verifies a short receipt, which is the default.

- A chunk's parts shrank from 1 MiB to 64 KiB. The liars of `KeptRegisterTest.teacherThatLeavesOutARecordIsBlamedAndPassedBy` and `KeyLogRecoveryTest.aWipedExecutorRunsWithTheWindowsPagesAndThenFillsInTheRestDespiteALiar` forged only answers of one part, and so told no lie. They now join the parts and tell the same lie, under the same assertions. `CatchUpTest.answerThatIsTooLongForOnePartIsSentWholeInSeveral` computes its number of parts, which was 2.
- `AmendmentsTest` demanded that a node refuse the next version as `unsupported`. A node now keeps that amendment and is never ready, which `MembershipTest` demands. `AmendmentDraftTest` demands the refusal of a signer. A second reader found this as strict: the charter is never enactable, and no layer or client enters that version.
- The callers of `nemesis` now ask for `handovers=true`, so its check of receipts with genesis alone judges the same files as before.

An orderer's closed volumes are now in files. `TruthfulReadiness` still demands every block of a ready orderer on its disk, and now also looks in the durable files that its database lists.

## Holders sign before they are intact

A holder that has lost pieces now [signs once it is at the tip](packs.md). Three tests asserted the old rule.

| Test | What took its place |
|---|---|
| `RecoveryTest.aNodeWithAnOldOrEmptyDiskSignsNothingUntilItHasMadeGoodItsPromises` | The same faults and limits. It signs nothing before the tip, signs at the tip, and is not ready until it has the piece |
| `RecoveryTest.aNodeThatMayNotSignYetFallsNoFurtherBehind` | The same assertions. The node is kept from signing by hearing no tip |
| `RepairTest.aWipedNodeFollowsALongHistoryNoFasterThanItHeals` | The same history and limits. It must reach the tip and be `refilling`, and still repairs each piece exactly once |

A second reader found these as strict under the new rule, which the changelog states. A node is still faulty until it is `ready`.
The third no longer limits how much a node owes, but that queue is on disk.

## A seat that is given back

Seed 1145 of the small chaos runs failed, because an orderer that counted as honest again still had the switch `censor` of the leaver in its seat, and sent a vote that it had not synced.
`MovingLiar` now clears all of a seat's switches as it gives the seat back. No checker, limit or draw changed.
A second reader agrees: a node that is judged as honest must have no lie switched on, and the liar's stay is as long as before.

## A ready orderer above the attested chain

Where recoveries are allowed, the checkers' chain ends at the last attested block. `TruthfulReadiness` threw for a wiped orderer that was ready above it. In those scenarios it now demands every block of that chain, and says nothing of those above.
A second reader found that no case passes now which was a violation before: it was an error in the checker. Other scenarios are unchanged.

## Changes since `295c9787` that had no entry

A second reader went through the changed tests up to `4f74ac38`, apart from those of members, versions and recovery. No seed, timing or workload was eased, and `NoCliffTest` is untouched.

| Test | Verdict |
|---|---|
| `HalfPaceTest` | **Loosened after it failed,** in `ea104e13`: a wait of 574 ms broke its limit of 500, which became a 90th percentile of 350. Its count of copies does not bound the rest, since a client may hold back its copy of a reported parcel. It now also demands that every wait is under the client's deadline of 700 ms. That is still weaker than at first |
| `ForwardedPiecesTest` | It followed the product's limit from 1 to 10 MiB for each of four holders. `8d38d309` restored the old workload, and a small limit for pieces that only liars may have sent |
| `TradePropertiesTest`, `ChaosRun`'s tunings | Blocks no longer run in slices, so none are drawn |
| The planted bug `refusal-waits-for-the-hedge` | It moved with its line, and `RequesterTest` must now catch it. `RefusingPeersTest` is unchanged |

## Nemesis on closed history

[A second reader](#second-readings-on-936464d3) found this weaker. Its last inspections counted only a database's rows, which a closed volume leaves. Without a closed volume they demand what they did.

- *ready-is-whole* now counts the files too, and demands a row for each block or batch above them. For what is inside a file it relies on `inspect`'s checksums, which is weaker than counting pieces.
- *unordered-pieces-go* allows only as many pieces in the database as there are batches above the packs.
- *inspect-is-harmless* demands exit code 1, and no longer 0, while a file that the nemesis spoiled is unrepaired. *no-false-loss* lets only such a file's node call a file damaged.

## A rival that was never echoed

`ForkedOrderingTest.atMostOneOfTwoConflictingTransfersIsSaved` demands that honest executors echo both branches, and left that to a race. With 1 of 4 shown the rival, that executor took the rival at 937 ms, its three peers echoed the other block from 940 ms, and it rightly joined them at 942 ms without having echoed the rival.
The adversary now keeps peers' messages from such an executor until it has echoed the rival. The seed, the six cases and the assertions are the same.
`aForkIsNoticedWhetherOrNotTheRivalIsEchoed` keeps the old schedule in all six cases, and demands the same number of saved transfers, the alarm and the evidence. A second reader found the two together as strict: the old schedule still runs, and must now raise the alarm whatever was echoed.

## Lying executors that never offered a false proof

`SuccessiveAttacksTest` failed because no holder had refuted a false proof. None had been sent. `FalseAttestor` first accused every lane 50 ms after it began, with made-up headers unless it had overheard a batch by then. Holders asked, got nothing, and rightly asked no more for 10 s, which outlasts an attack. So the test passed only by the phase of the first batch: two of seeds 1 to 6 failed.

A liar of even index now opens with overheard batches alone, and accuses every lane 1.25 s later. If it overhears none, it accuses every lane after 1.25 s. Liars of odd index are as before, so holders meet both false proofs and silence. Merely delaying the accusation of every lane still failed one seed in six, since holders may ask about a made-up lane first. The test and the nodes did not change.

A second reader found the assertions as strict, and the attack more certain to offer a false proof. One thing is weaker: liars no longer all accuse every lane at the same moment, and one of even index never does so in an attack of under 1.25 s.

## Second readings of the changes since `936464d3`

Models that wrote none of the changes read them. Those that are not listed were as strict as before, or stricter.

| Change | Verdict |
|---|---|
| `FollowIT`'s roles are granted `SELECT` | **Weaker:** it hid that a role with the old grants fails. That is now an upgrade step |
| `MembersIT` writes an account with an apostrophe | Eased input. It is B2097's upgrade step |
| `PresentHeightTest` | **Narrower:** it stubs the seals, so its false heights no longer reach a real client |
| `ErrorMapperTest` | It had dropped `bad-idempotency-key`, which hid a case of B2032. That case was then fixed |
| The traitors' drill demands a recovery after a fork | Accepted, but **it can fail by chance,** if a payment is saved before the alarm |
| `ForkStorm`, `PastLies` | Accepted. The first should fall back only on `unsafe-layer`, and no test pins the second |
| `RecordMerger` no longer compared starting balances | Weaker. It now compares what the reader asked for |

Second readers found these as strict, except that the first left a gap, which the second closes:

- Nemesis takes `look-up` for a reused key, and for a bad bulk whose note was not saved in time. It still demands that the request never ran. It ends a `transfer` that exits with 3 for a proven conflict. Both answers changed with B2032 and B2037, and the old checks failed on them.
- That left nothing that demanded `corrected` of a bad bulk. Now only `corrected` ends one, and `look-up` has it sent again, as `same` always did. After the faults, four new ones must get `corrected` and no `look-up`.
- The traitors' drill waits until every node has passed the saved payment or one has raised the alarm, and then waits for the evidence. It passed with seed 90109, which forked, and with seed 3, which did not.
- *ready-is-whole* reads the packs with a reader of its own, and demands a piece that leads to the root of each batch that the chain names. A node with an `unsalvaged-0` still counts as faulty.
- `OldPayersIT`'s cases moved unchanged to `OldPayers`, which `CharteredLedgerIT` shares. The runbooks' new steps have a time limit of their own, so each page keeps the one that it had.
- `EpochLinksTest`'s charter lapses in a day, since B2007 refuses one that never does. TypeScript's `replacement.test.ts` expects B2204's exit code.
- The fuzzer's recording makes four messages by hand that its run no longer happens to supply.
- `BankFilesIT`'s `aRejectionStandsWhenItsCauseHasGone` uses `AM04`, since a missing IBAN is no longer final.

| Later change | Verdict |
|---|---|
| `ChaosRun` ends some seeds with a `RestoreStorm` | **Weaker:** it took the fork storm from two pinned seeds. It now ends only runs that draw no fork storm |
| `FileScrubberTest` reads every byte at a start | **Weaker:** nothing needed the cursor to outlast a restart. `aPassGoesOnAcrossRestarts` now does |
| The traitors' drill waits for the evidence | Eased in timing, with a stricter check of progress. Accepted |
| Nemesis counts a salvaging node as still lost, and it and `SimFiles.hasRot` skip files that were set aside | Slightly eased |
| `UnpaidAnswersIT.everyNumberThatTheGatewayChoosesIsGuarded` looks each number up in the log | A fair replacement, but slightly looser: any earlier use of a number's key passes |
| `faulty-hsm.c` fails `C_SignInit` after a restart | Realistic, and no assertion changed |
| `HsmKeysIT.aCallThatNeverReturnsCostsOnlyTime` lost its case for a login | The reader found that case to contradict P49. Another accepted its replacement |
| `EpochLinksTest` waits for the stayer's link to end, and no longer demands that it ends first | The old order was wrong since B2125, and failed by chance. As strict for its purpose |
| `InterbankIT` fails at once if a file ends before its owner is asked | As strict. It can still fail under load |
| The fuzzer's recording makes a `Chunk` by hand, since its run no longer happens to send one | As strict for `ExtremeMessagesTest`, where no request awaits the sample, so its bytes were never read. It did take true chunks from the other targets' seeds. The run now forces a snapshot. In 60 seeds, only `Ancestors` and its request were then ever missing, twice, so they are made by hand too |
| Edits in `RacingRuns`, `Paying` and the nemesis name their version, and the test of a file dated ahead is gone ([B2091](bugs/B2091-a-removed-row-was-paid.md)). Tests' `ibans.csv` have a line end | As strict about money. Two demands went with the contract, and the nemesis always looks the version up, so it cannot catch B2091 |
| `ClientLimitsTest` no longer demands that a member over its quota is blamed (B2331) | **Weaker:** it missed one member starving another's new watch. The reader's own patch restores that. Neither form asserts the bound on memory |
| `InterbankIT` repeats a file until its slow owner is asked, and the lying proxy records only bodies that were posted | As strict. The former still does not check the local file's status |
| The recording's hand-made `Ancestors`, and the tests that were changed for planted bugs | As strict, and stricter |
| Three of `IbanTableTest`'s tables gained a line end (B2392). `InterbankIT`'s proxy drops all headers (B2379). TypeScript's folder of floors has two files (B2381) | The last two are as strict. The first table had been the only accepted one with no line end, so the reader's case with its IBAN last was added. The other two are judged below |

## Second readings of the changes since `34b7ffae`

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `SignedPlansTest` gives every key one genesis (B2391) | **Weaker:** the note beside genesis decided every case, so nothing needed the one beside the key, or a link to be followed. The three old cases now have a genesis whose folder cannot be written. With links not followed, the case of a link fails again |
| `ChainWithStorage` splits a certificate into groups of 27 batches (B2330) | As strict. Up to 27 it is the same certificate, and more could not be built before |
| `SealedDeletionTest.aSealAtTheMomentOfTheExpiryDeletesNothing` has a postdated case (B2441) | Stricter. Its first case is the old test |
| The `ibans.csv` of four bank-file ITs gained a line end (B2392) | The assertions are the same, and the changelog has the step. But no IT then had a table without one. `anIbanWhoseNumberMayBeCutIsPaidOnlyOnceItsLineHasAnEnd` now does |
| So did the two tables of `IbanTableTest.requestsShareOneTableUntilItsFileChanges` | As strict. They still have the same length and time, and differ in one byte |

## The trial of all bounds

`scripts/fill-bounds` [failed for two mistakes of its own](all-bounds.md#with-seven-executors). A model that did not write the change found it justified, but less strict in two ways.

- The gateway's caller repeated after any 503. It now does so only after the halt, and only for `unanswered`.
- With 15 nodes, each got a fifth less heavy junk. The period is now a fifth shorter. The stranger still visits each node less often, and honest clients ask the lying executor less often.

The run that passed was before those two corrections, and the trial was not run again.

The same reader found the change of `Forgery.reordered`, which now takes a block that names a batch twice, as strict.

Another found that the simulator is no less strict for keeping an honest leaver from its successor's switches.

## Wrong clocks without the wrapper

`SpoiledRepeatsIT` failed once, since the `faketime` command found the semaphore of a killed process with the same id, and never started the product.
The test now preloads the same library itself, with the same offsets and assertions. A second reader found that as strict.

## A halted node's membership

`EpochLinksTest.aNodeThatCannotSyncItsDirectoryHaltsUntilItCan` failed once in CI, with a null pointer. A node that halts before its first report has no membership to tell, as `Status` says, and the test assumed one.
It now waits for that too, with the same limit. With a pause of 50 to 800 ms before the first query, the old form failed seven times of seven, and the new one never. A second reader found it as strict.

## Stalled threads

To find more such races, tests were run with a preloaded library that stops each of a JVM's threads at random, for 10 to 500 ms. That test's old form then failed 23 times in 30.
The unit tests that run in real time had 13 such rounds. The ITs had two, except `BenchIT` and `CampaignIT`, which had none, and four that had one. Only the two races below showed.

## The promise of `corrected`

[B2217](bugs/B2217-a-held-try-pays-after-corrected.md) withdrew the promise that no earlier try pays after a mistake. Four tests of it in `UnpaidAnswersIT` and one in `ReplicasIT` went with it, and a held try is now tested against a cancellation.
`aMistakeAtOneGatewayNeverHidesAPaymentThroughAnother` keeps its fault and its load. It now demands `look-up` during the halt, and then that exactly the keys which cannot be cancelled have paid, and say so at the gateway that lacks the signer.
In the nemesis, `mistake-is-corrected` asked that a bad bulk's last answer be `corrected`. `mistake-sends-nothing` asks that every answer which calls it a mistake has `"sent": false`, under faults too, and the feeds must still show none of it.

## Requests that must be sent within a short wait

Under those stalls `InterbankIT` failed once: `openWithoutPaying` expected 202 from a request with `wait=2`, and got 503. By reading, that is `unanswered`, the right answer if nothing was sent in the time.
Six places halt ordering and need a request to be on its way. They now repeat it up to four times while it is `unanswered`, and still demand the 202. No wait has changed.
A second reader found the old form wrong, and the new one as strict about money. It is easier in timing: a gateway that always needed a second try would pass.

## A message on a link that gives way

Under the stalls `LinksTest.nodesLinkAndLinkAgainAfterARestart` failed once. Its log shows both ends dialling at once. One link then gives way, by design, and the test's only message went with it.
The test now sends again each time that it is told of a new link, as machines do, and at no other time.
A second reader found that as strict about what is promised, though a few needless changes of link would now pass.

## Pieces that come in bulk

Repair and catching up now [ask for many batches at once](bulk-fetching.md). A test that dropped, held or delayed `Pieces` would have let the answers in bulk through, so each now names `PiecesAnswer`, which covers both.
Rules about one batch use `SimMessage.asksForPiece`, and scripted holders answer both kinds. `ClosedHistoryTest.withholdBatchesOf` drops the requests where it dropped the answers.
The withholding liar refuses both kinds. No limit, load or seed has changed.

## Ready and verified

Tests that damaged a stopped node, and demanded that it not be `ready` before the repair, now demand that it not be [`verified`](ready-and-verified.md). They are the five named `...BeforeItSaysThatItIsVerified`,
`ChainFilesTest.anOrdererWhoseFileWentWhileItWasStoppedIsNotVerifiedUntilItHasItAgain`, `CheckpointFilesTest.silentPeersDoNotShowThatADamagedOneCannotBeRepaired` and
`ClosedHistoryTest.damageToAClosedRowThatIsNeverFiledDoesNotKeepAnExecutorRefilling`. Every fixture's `awaitReady` waits for `verified`, which is what it waited for before. No limit has changed.

## Catching an executor that hides results

`EveryLieTest` took `stale-read` for caught only if a client blamed a read, or widened a watch. A late parcel of one transaction does neither: a quorum is asked about its sample, which completes it, and the client leaves the liar.
After a shift of the random numbers every late parcel had one transaction, as a trace showed. Both liars were passed over, and the test failed. Of 14 seeds, only the test's own took over 2.6 s to be counted.
A late parcel that another executor than its first completes now counts too, as `client.answered_by_another`. The client behaves as before, and the test's limits and seed are the same.

## A gap after a power cut

Storage's `RecoveryTest.theWholeLayerComesBackFromAPowerCut` failed when a new genesis shifted its random numbers. It demanded that no holder lack any piece 2 s after the power came back.
That held only if all twelve had synced the last piece before the cut, though the test waits for eight. A holder that had not never signed for it, and such a gap waits 4 to 9 s by design.
The test now demands within the same 2 s that every holder works again. It still demands no loss, and readiness within the same limit, and now also that every holder serves its piece of both batches.

## Saving before the old chain is fetched

`BlockLogTest` demanded that executors which begin at a checkpoint of 0.2.0 save while they fetch the older chain. [B2501](bugs/B2501-no-recovery-without-the-chain.md)'s second fix reverses that rule.
The test now demands that they save nothing until they have the chain, and then save the same transfer. `RecoveryWithoutTheChainTest` went with the code that it tested.

## Connections that outlive their clients

`LinkLimitsTest.connectionsThatOutliveTheirClientsGiveWayToANewOneButTheOldestStaysWhileItSpeaks` let 63 running but idle clients stand for abandoned connections. That they gave way was [B2704](bugs/B2704-crowded-out-gateway-said-ready.md).
It now uses 63 bare connections, which behave as those of 0.4.0 do, and asserts the same. `ProxiedLinksTest` has the case of today's clients behind a proxy that keeps their connections. [A second reader](#second-readings-for-050) found it as strict.

## Tickets and returns

`ChaosRunTest.smallLedgersKeepEveryPromiseThroughEveryKindOfFault` demands that its seeds meet every outcome and kind of entry. Its seeds and load are unchanged, and it still demands all that it did.
The six new outcomes and the kind `return` are demanded of `ticketsAndReturnsKeepEveryPromiseThroughFaults`, whose seeds have that load. Nobody else has checked this yet.
## Second readings on `936464d3`

A model that wrote none of these changes read them, and ran what it could.

| Change | Verdict |
|---|---|
| `HalfPaceTest`'s limit of 700 ms | **The system was wrong, and the test was right.** The longest wait came in the middle of the run, from [B1296](bugs/B1296-a-batch-overtook-a-held-one.md). The limit is 500 ms again, beside the 90th percentile |
| *ready-is-whole* trusts the checksums in packs | **Weaker.** It takes the number of files for their contents, so a sound pack with a shard missing would pass, and an audit needs only two of four holders. The drill `packs` now audits from two refilled holders alone, and then from the other two. In storms the check is still the weaker one. The other three changes of that entry are as strict |
| `InterruptedRecoveryTest` is deleted | Accepted, case by case. Twelve tested the notes, guards and cancellations of commands that are gone. Their aims were that a recovery can be repeated after any interruption, and that an abandoned plan never runs. `everyNodeMayLosePowerAtEachStep` and `aLaterRoundShutsOut…` cover those. Old data under a recovered orderer is `aBackupWithBlocksThatWereGivenUp…` and `aCopyOfADiskWithAListedNonce…`. **Weaker in one way:** those are simulated, and the last two old cases swapped or deleted real files under an orderer that had just been recovered |
| `RestoredFolderReportTest` is deleted | Accepted. It showed that an offline report does not call a restored copy whole. Orderers no longer report, and a recovery relies on no orderer's disk |

## Changes that await a second reader

| Test | Change |
|---|---|
| `RetiredLinksTest.allRetiredKeysShare…` | It failed once on a starved machine. The node closes each such link after 30 s, so a test that takes longer to open 64 sees the next admitted. That cause was inferred, and not reproduced. An attempt that took 30 s is now made anew, whatever its result, and any other is judged as before |
| `ForkStorm` | [B1297](bugs/B1297-a-recovery-that-no-member-would-sign.md). It differs only where its charter would have been refused |
| `SimAmendment` | [B1299](bugs/B1299-an-amendment-that-came-too-soon.md). Members submit again after `stale`. The limit on the wait is unchanged |
| `FairBlame` | [B1300](bugs/B1300-a-liars-second-proposal.md). It excuses one more kind of true evidence |
| The planted bugs `idle-client-gets-no-seal`, `checkpoint-not-atomic` and `ordered-piece-filed-as-unordered` | The first two name new tests, and their old ones remain. The third now breaks two rules, so no test shows that its own line is needed |
| *issuer-decides* | Its first run demanded `refused:no-consent` of a gateway without the issuer's key, which rightly says `missing-signer`. It now demands that, and `refused:no-consent` from the ledger after a withdrawal |

## Second readings on `9badeae2`

A model that wrote none of these changes read them, including those of the last section. It had no time to mend the weaker ones.

| Change | Verdict |
|---|---|
| `RetiredLinksTest` | It is no rerun until it passes: the clock alone discards an attempt, even a good one, and a quick attempt that admits the link fails at once. **Weaker in one way:** attempts are not limited, and one that the node itself made slow is excused too |
| `ForkStorm` | As strict. Every seated orderer is still replaced, and the same recovery is demanded |
| `SimAmendment` | As strict on safety, and a node that stays `stale` still runs out the same wait. A passing, wrong `stale` is no longer noticed |
| `PastLies`, for `FairBlame` | As strict. It excuses only evidence that holds a second proposal which the seat sent while it was faulty |
| `idle-client-gets-no-seal`, `checkpoint-not-atomic` | As strict. The bugs are the same, and their new tests aim at them directly |
| `ordered-piece-filed-as-unordered` | **Weaker,** as its entry says: only the loss of both guards is shown to be caught |
| *issuer-decides* | The old demand was wrong. **The new one is narrower:** the ledger's own refusal is demanded after a withdrawal, and not where consent was never given |
| `ChaosRunTest` | Its two tests together demand every outcome and kind of entry. **Its load did change,** whatever "Tickets and returns" says: 3 of a trader's 28 draws are now an issuer's decisions. So a fixed seed with trading tells another story, and may no longer reach the bug that it once found |
| `TradePropertiesTest` | As strict for all that it demanded. It exempts seven new outcomes and `return`. `ChaosRunTest` demands those |
| `OperationJsonTest` | As strict for the old operations. Its round trip lacks a return, and has only one of the issuer's controls |
| `HistoryFolderTest.aSalvagedDatabaseIsKept…`, in place of `aDamagedDatabaseIsKept…` | The assertions are the same, and the change is right, since a database must not go before it is salvaged. **Narrower:** it makes `damaged-first` itself, so it no longer shows that the product gives the folder that name |
| `ModelIssuerRules`, in `b82f536f` | As strict. The rule is the same, and reads the issuer's account only where it needs it |

## The waiting work lands

The last four sections came with [that work](unreleased-controls.md). Of their changes, those to `RetiredLinksTest`, `SimAmendment`, `HistoryFolderTest` and the three planted bugs did not land.

| Test | Change |
|---|---|
| `ChaosRunTest`'s seeds that once failed | A reader found above that issuers' decisions change their stories. They now run on version 2, in which traders draw just what they drew in 0.4.0 |
| `ChaosRunTest`'s other seeds | They run on version 3, so their load gains issuers' decisions and charges. Their faults, limits and demands are unchanged, and they must meet the new outcomes too |
| `TradeVectorsTest` | It runs for both versions. The vectors of version 2 are unchanged |
| `RestoreStormTest` | With the new load it failed, although every promise held: both of its seeds that fork below the base drew the other ending, which one run in three does after any change. So the test was wrong to leave its subject to that draw. Its four seeds, limits and demands are the same, and all four now end in the restores. It no longer runs the other ending by chance, which `ForkStormTest` and `ChaosRunTest` do |
| `ChaosRunTest.theThirdVersionIsActivatedInAStorm`, which is new | Its runs demanded an activation beside a liar, which [is not promised](third-version.md#what-shows-it). They now spend the budget for faulty nodes only after the activation. No seed that starts with version 3, and no kept seed, changes |

## Second readings for 0.5.0

A model that wrote none of them read every changed or deleted line of the tests, liars and checkers between release 0.4.0 and `133b05e7`. It judged by reading, unless a row says otherwise.

**Three were weaker without need, and are strict again.** Their tests pass.

| Change | What it let through | Now |
|---|---|---|
| `RightAnswers` excused the answer `inactive-version` | On a ledger that began with version 2, any transaction could get it, even a plain transfer. That covered every seed that once failed | It is excused only for a transaction that the model says version 2 lacks |
| `TruthfulReadiness` was unchanged, but `ready` now comes earlier | It checks a node once, and skips one with rot. So a node that was ready before it had found its rot was never checked for its pieces or blocks | It checks again when the node is first verified |
| `RacingRuns.anEditThatFailedItsCheckToo…` no longer expects the advice `--replaces 0` | B2711 rightly ended that advice, but the check of the exit code went with it | It demands exit code 3 again |

These are the changes that the sections above record:

| Change | Verdict |
|---|---|
| Pieces that come in bulk | As strict. The rules and liars that still name only `Pieces` concern proofs, copies from a leaver and readers of one batch, which never use bulk |
| Ready and verified | As strict, apart from the checker above. Tests that still wait for `isReady` and then destroy a copy, or demand that a node is not ready, have become stricter |
| A gap after a power cut | The old demand was wrong, since it asked of a holder a piece that it never signed for. The new one is as strict about every promise |
| Saving before the old chain is fetched | Outdated by an intended change. The new test demands both the wait and the later save |
| The five deleted tests of `corrected` | They tested only the withdrawn promise, and two were known bugs. A held try against a cancellation, which is what is left, has a test |
| `aMistakeAtOneGatewayNeverHides…` | As strict about money. As before, it also passes if no held try pays |
| Nemesis's `mistake-sends-nothing` | As strict. It now holds under faults too, and the calm tries two more mistakes |
| `connectionsThatOutliveTheirClients…` | The old form demanded the bug. The assertions are the same, and `ProxiedLinksTest` covers today's clients |
| `RestoreStormTest` | The old form depended on a draw. Its four seeds were run with that draw again, and kept every promise. It now always reaches its subject |
| The seeds that once failed | Version 2 keeps their load. Other changes, such as bulk repair, still shift a seed's story, so they are chaos runs and no longer reproductions |
| Chaos runs that activate version 3 | The old demand was wrong. **They are narrower than they need be:** before the activation they also lose no single disk and have no rot, although only a liar can put it off. Rolling wipes still happen |

These were not recorded:

| Change | Verdict |
|---|---|
| `HsmKeysIT`, for B2646 | The known bug's test demanded one message. It now demands the refusal, that no file is written, and that the right key attaches and signs. The test of a shared label covers three kinds of id in place of one. A replaced key now has the same id too, which is harder. **Narrower:** no test replaces the key behind a file that has only a label |
| Admitted members in the simulator have governance keys | Version 3 demands that. The founders still vote with their client keys, so both ways are simulated |
| `liar.test.ts` passes `/v1/tip` through | As strict. That answer has no proof to alter, and every altered proof must still be refused |
| `InterbankIT`'s missing consent, and `LongDrafts`' `trade renew` and `trade cancel`, expect exit code 3 | They were written before such commands became repeatable (P40). They demand the same words |
| `OperatorAdviceTest` expects exit code 3 | Intended by B2711, for a disk that takes nothing. It still demands that no key has changed |
| `CounterRulesTest` | Outdated by the days that charges now name. Every old case remains, though a full group now stays full for 26 hours more. Short, long and overlapping days are new |
| `RecoveryTest`, for B2620 | The case of one adopter is as it was. That of two was a known bug, and demanded a plan that cannot be made safely. Its replacement must turn the checkers off, and demands the halt and the list of what was lost |
| `RecoveryTest`, for B2501 | The known bug's test demanded a plan that gives up the chain. The new one demands that there is none, and that one backup restores the last saved block |
| Four bulk tests in `GatewayIT`, `GatewayKeysIT` and `InterbankIT` | B2703 refuses a whole bulk for the rows that they used as refusals. Three now use a lack of funds, and one a payment within the bank. Their subjects are unchanged |
| `InterbankIT.aPaymentThatAnotherFilePaysMeanwhile…` counts one call fewer | The payer's first check of the token moved into the gateway. The other file pays at the same point as before |
| TypeScript's tests of a guessed member | The client no longer guesses. Where they expected `unknown`, most now demand that the lie is named, and a missing member is an error |
| The fuzz targets of trades use the vectors of version 3 | Those include every layout of version 2. No fuzz target now runs the rules under version 2 |

All 213 planted bugs find their lines and their tests, and compile. `acknowledgement-never-repeated` had gone stale. It was mended and planted, and its test caught it.

## Two further second readings

The wider sign that `stale-read` was caught, and the two checkers and one test that the second reading above made stricter, were each read by a model that had not written them. It found the first as strict, since the client must still pass the liar over within the same limit, and the others stricter.

## A lying teacher whose answers never end

`IndexerRecoveryTest.afterASnapshotItServesWhatItHasAndFillsInTheRestPastALyingTeacher` failed when B2750's fix shifted its random numbers. It demands that the liar be blamed within 12 s, in which it is asked twice.
One of the liar's four ways to spoil an answer is never to end it, which proves nothing, and a trace showed that it drew that both times. During that wait the test now turns such an answer into a false one that ends.
Its seed and limits are the same. It no longer meets an endless answer before the blame, which `EveryLieTest` and this class's test of power cuts beside a liar still may.
A second reader found the old test wrong, and the first replacement weaker: its false answer was one zero byte, which did not even parse. It now alters the liar's true bytes, as that reader proposed.

## Tests that fail without their fixes

On `a7565272`, a model that wrote none of them undid fourteen fixes, one at a time, and each one's test failed for the right reason.
They were B2217, B2646, B2702, B2703, B2709, B2711, B2770, the totals of `pay`, the ceremony's limit on one owner, governance keys, observers, tokens' limits, TypeScript's defaults and `follow`'s TLS.
B2702's test guards the runtime only when it runs against the archive. `GatewayFixture.down` throws and leaves its nodes running if the gateway never started, which is not mended.

## A block that became final during a restart

`ClosedHistoryTest.aDamagedLogIsFilledFromItsOwnSalvagedBlocks` dropped every answer with older blocks, so that an executor had to refill its log from what it had salvaged. It failed when [the scrubbers were merged](one-history-store.md),
which moved the moment of the halt. A trace showed that the executor had run and salvaged all of blocks 1 to 2,244, and lacked 2,245, which became final while it restarted. No node could pass then, since only that block names the one below.
From the salvage on, the test now lets peers send only blocks above the highest that the executor had run. Its seed, load and limits are the same.

`PacksTest.aHolderReadsItsFilesBeforeItSaysThatItIsVerified` puts the scrubber back to its first file, and now does that under the new scrubber's key. `FileScrubberTest` changed only in how it builds the scrubber.

## Two tests that relied on a public order of leaders

Both failed once [the chain chose the leaders](leader-order.md). `Cluster.leaderOf` now throws for a view that the chain has not decided, so no other test can rest on a wrong guess unnoticed.

`PrivateFinalizationTest.orderingGoesOnWhateverAThirdOfTheOrderersDo` made liars of the leaders of two views ten laps ahead. It now fixes the liars first, and after those ten laps waits until two of them lead in a row. The attack and its limits are the same.

`BackPressureTest.executorsThatTellTheLeaderOneThingAndTheVotersAnotherCannotMakeAProposalFail` allowed a weight of at most 200,000, which is exactly what one order of leaders gives.
On `ce8b353f`, before the change, eleven other orders gave 200,000 to 225,000. The limit of 200,000 now holds in a second test, under version 2, whose order is fixed.
Under version 3 the test keeps its lower limit and its demand that no view times out, and its upper limit is what the spare's window allows.

## Stalled execution, with two lanes' batches acknowledged apart

`BackPressureTest.stalledExecutionStopsTheSpareFirstAndTheReservationsAfterIt` expects exactly 14 batches from the spare. Its holders acknowledged the two batches of a tick in separate messages, so a leader could lawfully propose one before it had heard of the other.
That happened about once in fourteen ticks, and in the fourteenth tick it leaves the spare 13. An orderer that runs its rules less often changed the random draws, and met that case. The holders now acknowledge both together, as real ones do. The seed, the load and every assertion are unchanged.
## A refusal that names its step

`HiddenRefusalsTest.executorsThatBeganFromASnapshotOutvoteTheLiars` compares a whole result. Results now [name their step](refused-step.md), so the expected one has step 0 and its payer. Nothing else in it changed.

## Promised parcels

A member whose disperser fails now [moves to another](promised-parcels.md), and a stall causes no copy. No limit, load or seed was changed.

- The scripted stage, `OwnLaneTest`, `CrowdedLaneTest`, `SuspendedLaneTest`, `PartlySuspendedLaneTest`, `WrongClocksTest`, `LateLedgerTest` and `HsmGatewayIT` use a charter with one disperser, so that failing it still leads to the own lane. `MemberChangeTest` drops all submissions for the same reason. `SecondDisperserTest` covers the move.
- The scripted disperser promises every parcel, also those that it censors. The scripted executors answer the link's probe, and a block with batches is followed by another at once, as in the real ledger.
- Three tests required that a stall had sent transfers to the own lane and that members came back. They now require that it sends none: `aStallOfTheLedgerCausesNoCopy`, `aStallOfOrderingWhileExecutorsLagCausesNoCopy` and `membersStayOnTheShortcutThroughAPauseOfExecutionAndItsBacklog`.
- The test of a false report is now one of a false promise, with the same limits. A promise names no height, so it has two cases and not four.
- `CrowdedClientsTest` went with the rule that it tested. Its stall is in `SharedLanesTest`, with no crowded machine, on 18 holders. A silent disperser has a tighter limit in `SecondDisperserTest`.
- `DispersalTest` required that a disperser blames another one's member. It now requires that it serves that member only within its reservation.
## An executor that retired keys outvote

`FalseHistoryTest.anExecutorThatRetiredKeysOutvotedGoesOnOnceItHasTheHandover` first has two stolen keys halt an executor, by false roots for its last height. It then checks that the handover revives it.
The halt needed luck. An executor checks only the first true attestation that completes its seal, and a false root from that same signer counts as equivocation, and not as a vote. Once the order of arrival changed, a thief's came first, and the victim rightly did not halt.
The test now keeps the thieves' true attestations from the victim for one more block, so it halts in any order. The seed, the limits and the assertions are unchanged.

## The second reading of these changes

A model that wrote none of them read every change to an existing test between `7c23a905` and `6eaeef95`, apart from the tests of the field and of hashing. `scripts/faults` and `scripts/nemesis` are unchanged, and no seed changed.
It also ran the old versions of seven classes on `07f8020f`. It planted no bugs.

| Test | Verdict |
|---|---|
| `ClosedHistoryTest` | As strict. The old one could not pass once a block became final during the restart, and peers still give no block that the executor had run |
| `PacksTest`, `FileScrubberTest`, `HiddenRefusalsTest` | As strict |
| `PrivateFinalizationTest` | As strict. The attack and its limits are the same, though it begins later and the liars have other seats |
| `BackPressureTest`, the flattered leader | As strict under version 2. **Looser under version 3,** where the upper limit rose from 200,000 to 286,720, and other orders gave at most 225,000 |
| `BackPressureTest`, stalled execution | The same assertions. The two batches now share one acknowledgement, so the test no longer has batches of a tick that are acknowledged apart |
| `FalseHistoryTest` | As strict. It has one more transfer and 50 ms before the attack |
| The tests that now have one disperser | As strict for the own lane. With the standard charter, the old `CrowdedLaneTest`, `WrongClocksTest` and `PartlySuspendedLaneTest` still pass, but nothing runs them so any more. The old `SuspendedLaneTest` and three cases of `OwnLaneTest` fail, as expected if a second disperser takes the parcel. `HsmGatewayIT` was only read |
| The three tests of a stall | Stricter: no copy at all, after the same stall |
| The false promise | As strict |
| `CrowdedClientsTest` | **A gap.** Its replacements have no crowded machine, and the silent disperser is now a scripted one. The old stall still passes, and the silent disperser now costs 1.1 s, where the test demanded 2.1 to 3 s |
| `DispersalTest` | The rule changed. The new test shows that a guest is refused at some point, but not that this point is its reservation |
| `DeferredAcknowledgementsTest` | Unchanged after all. The change that is described above was taken back in `e6d9abbb` |

Three changes were not listed above:

- **`VoteExchangeTest`'s count of a view's messages is looser.** It demanded exactly 1,890, and now allows 1 to 1,950. The count is 1,921, which fits a leader that sends one certificate to all. That test has no fault, and the class's others are unchanged.
- `GenesisTest`'s two tests of the order of leaders moved to `LeaderOrderTest`, which has the same sizes and laps, under both versions. That is stricter.
- The built-in liars changed. Withholding and miscoding dispersers now promise every parcel, and flooding members submit to every disperser, which is harsher. A slow leader works out the next leaders from the blocks that it has seen, so it may aim wrongly for some laps after a restart.

## Sixty seeds that no longer reached a closing entry

`ChaosRunTest.smallLedgersKeepEveryPromiseThroughEveryKindOfFault` demands that the receipt of every kind of entry be fetched in some run. With the new messages, seeds 1 to 60 broke no promise, but fetched none of a `close`.
The workload fetches one entry of each page at random, and seeds 1 to 160 fetched three closing entries in all, so the test had passed by luck. It now runs seeds 1 to 120, with the same workload and demands.
That is stricter, but it still rests on luck. The workload should fetch rare kinds on purpose, which would change every seed that trades.

## Shared lanes got windows of their own

- `RestartsWithoutExecutionTest.leadersThatHaveCountedLessThanTheirVotersCannotFailTwoViewsInARow` buries a member's batches under the longest possible queue, whose formula it repeats. That queue now includes the shared lanes' windows,
  so the test orders that much more first. Its assertions are the same. Without the change it failed only on its premise, that voters refuse the batch.
- `SharedLanesTest` expects six lanes at 14,000 a second, and not four, because the advice changed. It has no fault.

A second reader found the first as strict: it only adds to the queue that the test builds.

## The gateway got more places

`GatewaySharingTest` sends seven of the largest bulks, and not five, because each is now charged less memory. `scripts/gateway-crowd` opens 16,000 connections, and not 12,000, to stay above the new limit. Their assertions are the same, and a second reader agreed.

## The second reading of the changes for late blocks, hints and pruning

A model that wrote none of these read them on `dae879ecd`.

| Test | Verdict |
|---|---|
| `RestartsWithoutExecutionTest` | As strict. The queue that it builds is longer, its assertions are the same, and it still demands its premise, that voters refuse the batch |
| `RootHintsTest` | Stricter. The two assertions that a count of deleted lines shows were only moved from a static table to an instance. It has one more test, and two more kinds of term |
| `GatewaySharingTest`, `scripts/gateway-crowd` | As strict. Seven bulks must still be refused for memory while another caller is served. 16,000 connections are above the limit of 12,288. The script's tokens are now made with `--unlimited`, which they were by default |
| `LateBlocksTest`, the orderer that is always late | Right. Its limit of 1,750 ms is [the documented bound](../docs/bounded-wait.md) for four liars, and the older case keeps its 1,000 ms. It catches the planted `late-blocks-given-up` |
| `LargeBlocksTest`, the shared lane beside backlogs | Right, but its limit, half the receipt's deadline, is a choice and no promise. It catches the planted `shared-lanes-go-last` |
| `PackedHistory` | As strict where nothing is pruned. Without a proof file it takes the manifests, and demands the very piece that was dispersed. `PrunedHistory` fails if a proof file goes without a charter that prunes |
| `TruthfulReadiness` | As strict above an orderer's floor. `PrunedHistory` rebuilds everything below it |
| `ArchivedHistory` | Right: it counts a notice as it arrives, which is what an executor acts on. It counts the highest notice ever, so **nothing checks that an old notice lapses** |
| `ChaosRunTest` | Stricter: seeds 1 to 120 include the old 60. The outcomes that it excepts are new, and another case demands them. **None of its fixed seeds pruned,** so only new seeds found [B3150](bugs/B3150-holders-replaced-before-packing.md). It now has some that do |

## Two tests that passed by luck

- `EveryLieTest.isToldAndCaughtWhileTransfersSettle` demands that a holder which signs without storing is caught, which happens only if a reader asks it. In 4 of 12 seeds on `191d9b86e`, and 1 of 12 later, nobody did.
  For that lie alone, and after the same three seconds of load, the honest holders' pieces are now kept from one executor until the lie is caught. The seed, the limits and the assertions are the same, and all 12 seeds pass on both commits.
- `CheckpointFilesTest.anExecutorThatCouldNotWriteOrRepairOneIsNotReadyUntilItHasIt` demanded that a restarted executor is never `ready` with a rotten checkpoint. It may be, until it has read that far. The test passed only because
  the restart came before the previous repair was recorded. It now lets that be recorded, and demands that the new damage is found within a second, before the node is `verified`. From then on it demands what it did.

A second reader, a model that wrote neither, read `c860976c1` and tried both on `7d555eddc`.

- **The first is right, and as strict about the promises.** It no longer demands that a reader happens to ask a liar, which nothing promises. With seeds 1 to 6 it passes, and in three of them, its own included, no liar had been caught before the pieces were kept back.
  Keeping them back does not itself count as a catch: with no liar, two seeds counted none in 5 s.
- **The second is right, and stricter about the damage.** It allows `ready` until the damage is found, as P73 does, and gives that a second. When `DamagedFiles.add` was made to ignore checkpoints, the old case passed and the new one failed.
  Neither notices if `DamagedFiles.watch` forgets the list on disk, and nor does `ClosedHistoryTest.theLossOfEveryFileShowsInTheStatusAcrossARestartWithATimeToFinish`. Whether another test does is not known.

## Five planted bugs that their tests no longer caught

No limit, load or seed was changed. Each test gained a case, and keeps its old one.

| Planted bug | Why it survived | Now |
|---|---|---|
| `late-block-never-notarized`, `old-block-gets-no-answer`, `parent-sent-only-once-notarized` | Their tests had moved to version 3, and there pass without those rules | They run under version 2 as well, which needs the rules |
| `pruned-on-too-few-notices` | Beside five liars the honest holders could not read the packs back, and vouched for nothing | The test also runs with no liar |
| `absence-without-the-window` | A new guard answers first for an id that lies wholly in the gap | `CatchUpTest.nodeThatHasAPartOfAnIdsWindowSignsNoAbsence` |

## The longest possible queue

`RestartsWithoutExecutionTest.leadersThatHaveCountedLessThanTheirVotersCannotFailTwoViewsInARow` buries a member's batches just below the longest possible queue, so that restarted leaders do not count them and voters refuse a block.
[The wide windows](long-rounds.md) lengthened that queue by 32,768. The leaders then counted those batches, nothing was refused, and the test failed for want of its own fault.
It now buries them as much deeper. Its seed, timing and assertions are the same.

## The last changes before 0.5.0

A model that wrote none of them read every test and checker that lost or changed a line between `dae879ecd` and `7d555eddc`, apart from those in the two sections above, which it wrote. No limit, load or seed of a fault test changed, and `scripts/faults` is the same.

| Test | Verdict |
|---|---|
| `HonestRoots`, `LateAnswerer` | The same. `Leaves` is now a `Reply`, so one case covers it, and it keeps its own delay |
| `StarvedReadsTest` | Stricter. The same liars and limits also apply to reads that share a request |
| `Stage` | The same unless a test asks for other clients' payments |
| `CeremonyIT`, `InterbankIT`, `SeparationTest` | Stricter. The last follows a renamed package |
| `AccountFinderTest`, `SendWindowTest`, `PaymentSecretTest` | They follow new interfaces, with the same assertions |
| Five `*IT` of old releases, and eight simulated tests | Only the time that the scheduler expects changed, which is no limit. Those five also get two cores, and not four |

`RestartsWithoutExecutionTest`'s later change, from 32,768 to 65,536, is as strict too. That is the widest window in `UnexecutedWeight.maxWeight`, and the test still demands that voters refuse the batch.
