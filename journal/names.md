# Names and packages

**The problem.** Many classes were named by metaphor: `Guard` signed votes, `Shelf` stored pieces, and `Helpdesk` answered
requests for back-fill. A reader from the field had to learn each name, and could not search for the usual one. More than two
dozen production names were used more than once, and the client, ordering and storage were each one flat package.

**What was done.** Each class was named after its role, and the large packages were divided by their parts. Methods, variables
and a few metrics followed. A program made the change from a table, resolving every name with the compiler. Afterwards every name
in the code still resolved to the same declaration, a fixed set of simulator runs had the same trace hashes, and every planted bug
still applied. No format changed. [A test](../tools/cli/src/test/java/granary/architecture/NamingTest.java) keeps the names distinct.

**What it cost.** Java has no visibility between a package and the world, so about 700 classes and members that were private to
a flat package became public. Only those that another package uses were widened. A Java module for each layer would hide them
again, but the tests that [keep the layers apart](../tools/cli/src/test/java/granary/architecture/SeparationTest.java) already forbid
one layer to use another.

**What stayed.** Batch, piece, certificate, disperser, holder, lane, attestation, seal, receipt, hold, fence and floor are the
protocol's own terms, and [the architecture](../docs/architecture.md) defines them. The names of messages stayed, except that
`Healing` is now `Repairing`. So did the names of lies in a faults file.

The other entries of the journal keep the words of their time. These tables translate them.

## Words

| Was | Is |
|---|---|
| the guard | the vote signer |
| the start check | the rollback check |
| round | view, or a view's state |
| tally | the vote collector; in execution, the attestation tally |
| helpdesk, back-fill, refill (ordering) | the backfill server, the backfill client, block sync |
| disgraced, shunned (a leader) | skipped for equivocating |
| shelf | piece store |
| heal, healer, healing (pieces) | repair, repairing node, repair |
| bookkeeper | retention tracker |
| standing | readiness |
| teacher, learner, pupil | state sync server, state sync client (or the executor that is catching up) |
| keeper | indexer |
| desk | request handler |
| vantage | read view |
| errand | lookup task |
| head start | prefetch |
| books, attempt (execution) | working state, transaction context |
| scatter | keyed hash |
| trace (of an id) | id status |
| filed, on file | stored in the register |
| locker | evidence store |
| first record | disk header |
| a *statement* that is signed | a signable value; a statement is only an account's |
| judge, docket, inquiry (client) | outcome resolver, open queries, outcome query |
| question | query |
| lookout | transaction watcher; in the gateway, the on-demand monitor |
| shunned (a node, by a client) | banned |
| patience | timeout |
| dossier, subjects, plain words | proof bundle, referenced records, draft summary |
| life, lives (of a process) | incarnation, incarnations |
| rehearsal | warm-up |
| allowance, doorway, crowding (links) | peer quota, connection acceptor, inbound memory limit |
| roll call | status poll |
| figure, figures (counters and gauges) | metric, metrics |
| door, lane (gateway) | request admission, request class |
| vigil, pulse, rota, a node's word | network monitor, recent throughput, round robin, reported status |
| turncoat, a liar (the class), scene | Byzantine node, Byzantine behaviour, adversary context |
| plot, conspiracy, vigour | adversary plan, adversary, attack intensity |
| storm, mishap, weather, puppet | chaos run (or its faults), fault, simulated conditions, scripted machine |
| saboteur, venue, programme, conductor | fault injector, benchmark network, run plan, scenario runner |
| examination | history check |

## Metrics and options

| Was | Is |
|---|---|
| `pieces_healed`, `granary_pieces_total{fate="healed"}` | `pieces_repaired`, `granary_pieces_total{fate="repaired"}` |
| `batches_without_head_start` | `batches_not_prefetched` |
| `granary_troubled_views_total{trouble}` | `granary_failed_views_total{reason}` |
| `status --figures`, and `figures` in its JSON | `status --metrics`, and `metrics` |

## Classes

The package `protocol.locker` is now `protocol.evidence.store`, and `testbed.liar` is `testbed.byzantine`. A class that only moved
is not listed.

| Old package | Classes |
|---|---|
| `backoffice.files` | `Decision` → `PaymentDecision` |
| `cli.folder` | `DemoLedger` → `DemoLedgerAccess`, `Enquiry` → `ReadOnlyCall`, `Ledger` → `LedgerAccess`, `MemberLedger` → `MemberLedgerAccess`, `MemberLedgerTest` → `MemberLedgerAccessTest`, `Visit` → `ClientSession` |
| `cli.operate` | `FirstTransfer` → `SmokeTransfer`, `Inspection` → `DatabaseInspection`, `Overview` → `NetworkOverview`, `OverviewTest` → `NetworkOverviewTest`, `Startup` → `StartupWatcher` |
| `cli.pay` | `Attempt` → `PaymentAttempt`, `Problems` → `FileProblems`, `Row` → `PaymentRow`, `Run` → `PaymentRun`, `Runs` → `PaymentRunMatcher`, `RunsTest` → `PaymentRunMatcherTest`, `Tally` → `Reconciliation`, `Vetting` → `RowValidator` |
| `cli.settle` | `Delivery` → `OrderSubmitter`, `Drafts` → `DraftFiles`, `Order` → `SignedOrder`, `Refusals` → `RefusalAdvice`, `Sending` → `OperationSubmitter` |
| `cli.terminal` | `Deadline` → `CommandDeadline`, `Moment` → `TimeArgument`, `Progress` → `ProgressPrinter`, `Table` → `TextTable`, `WholeFile` → `AtomicFile` |
| `client` | `Census` → `WholeStateReader`, `CensusTest` → `WholeStateReaderTest`, `Checks` → `ResponseVerifier`, `ChoiceTest` → `ExecutorSelectorTest`, `Docket` → `OpenOutcomeQueries`, `Errand` → `MultiStepCall`, `ExecutorChoice` → `ExecutorSelector`, `Feeds` → `FeedPageReader`, `IndexerChoice` → `IndexerSelector`, `Indexers` → `IndexerClient`, `Inquiry` → `OutcomeQuery`, `Judge` → `OutcomeResolver`, `Links` → `PeerHealth`, `Lookout` → `TransactionWatcher`, `Lookups` → `RecordReader`, `Outbox` → `TransactionOutbox`, `PageQuestion` → `PageQuery`, `Patience` → `AdaptiveTimeout`, `Pending` → `PendingTransaction`, `Postponed` → `EarlyTransactions`, `Question` → `ReadQuery`, `RangeQuestion` → `RangeQuery`, `Reading` → `RangeReading`, `Reads` → `VerifiedReader`, `RecordQuestion` → `RecordQuery`, `Sending` → `RetryingSender`, `Statements` → `StatementAssembler`, `Watching` → `ReceiptWatcher`, `WholeState` → `WholeStateReading`, `Window` → `SendWindow`, `WindowTest` → `SendWindowTest` |
| `client.file` | `Finding` → `FileVerdict` |
| `client.interbank` | `Par` → `ParExchange` |
| `client.journal` | `FiledAnswers` → `StoredAnswers`, `Journal` → `PaymentJournal`, `Table` → `JournalTable` |
| `client.sign` | `Signing` → `SigningMode` |
| `client.trade` | `Changes` → `BalanceChanges`, `Dossier` → `ProofBundle`, `Fields` → `StrictJsonObject`, `Parties` → `RequiredSigners`, `PlainWords` → `DraftSummary`, `Sentences` → `OperationDescriptions`, `Subjects` → `ReferencedRecords`, `TypedKeys` → `PublicKeyCheck` |
| `custody` | `Protection` → `KeyProtection`, `WrapperLog` → `Pkcs11Log` |
| `execution` | `Reports` → `ExecutionReporter`, `Standing` → `TipTracker` |
| `execution.archive` | `Deltas` → `CheckpointDeltas`, `Gap` → `ArchiveGap`, `Restorer` → `LedgerRestorer`, `Table` → `ArchiveTable` |
| `execution.attest` | `Tally` → `AttestationTally` |
| `execution.catchup` | `Backfill` → `ArchiveBackfill`, `Downloads` → `DownloadQueue`, `Learner` → `StateSyncClient`, `PartSender` → `ChunkPartSender`, `Teacher` → `StateSyncServer` |
| `execution.index` | `Indexing` → `IndexMode`, `Slice` → `EntrySlice`, `SliceTest` → `EntrySliceTest`, `Spans` → `HeightRanges` |
| `execution.ledger` | `Attempt` → `TransactionContext`, `BlockRun` → `BlockExecution`, `Books` → `WorkingState`, `EarlierNodes` → `ReplacedNodes`, `Edits` → `RecordEdits`, `FlatTree` → `FlatMerkleTree`, `FlatTreeTest` → `FlatMerkleTreeTest`, `Frontier` → `HistoryFrontier`, `Head` → `LedgerHead`, `Instruction` → `VerifiedTransaction`, `Instructions` → `PackedTransactions`, `Patches` → `LeafPatches`, `Place` → `ResultLocation`, `RanBlock` → `ExecutedBlock`, `Scatter` → `KeyedHash`, `Trace` → `IdStatus`, `Undo` → `BlockUndo`, `WordTable` → `LongHashTable`, `Words` → `HashCopier` |
| `execution.limit` | `Quota` → `MemoryQuota` |
| `execution.scenario` | `Inquirer` → `QueryClient`, `TurmoilTest` → `ExecutorChaosTest` |
| `execution.serve` | `Chronicle` → `BlockRecordServer`, `ClientDesk` → `ClientRequestHandler`, `Errand` → `OutcomeLookupTask`, `OperatorDesk` → `OperatorRequestHandler`, `Query` → `ReadTarget`, `Reads` → `ReadServer`, `Vantage` → `ReadView`, `Watcher` → `ConnectionWatches`, `Watches` → `WatchServer` |
| `execution.supply` | `BlockSupply` → `ExecutionQueue`, `Delivery` → `BatchDelivery`, `HeadStart` → `PrefetchBudget` |
| `gateway.access` | `Grant` → `TokenGrant`, `Principal` → `ApiCaller`, `Right` → `Permission`, `SharedPlaces` → `FairConcurrencyLimit`, `Spending` → `SpendingTotal` |
| `gateway.api` | `Labels` → `TransactionLabels`, `Memory` → `LruCache`, `Payers` → `PayerCache`, `PayingRoutes` → `PaymentRoutes`, `Readiness` → `GatewayReadiness`, `Reads` → `FreshReads`, `Scales` → `AssetScaleCache`, `Services` → `GatewayServices` |
| `gateway.http` | `BrowserRules` → `OriginPolicy`, `Call` → `ApiCall`, `Door` → `RequestAdmission`, `Failures` → `ErrorMapper`, `Fields` → `RequestFields`, `Lane` → `RequestClass`, `RequestNotes` → `RequestLogContext`, `Retry` → `RetryAdvice`, `Routes` → `RouteGroup` |
| `gateway.watch` | `Answers` → `OptionalReplies`, `ChainFeed` → `ChainPoller`, `Convictions` → `ProvenFaults`, `Inspector` → `ChainExplorer`, `Journey` → `TransactionJourney`, `Lookout` → `OnDemandMonitor`, `Pulse` → `RecentThroughput`, `PulseTest` → `RecentThroughputTest`, `RollCall` → `NodeStatusPoller`, `Rota` → `RoundRobin`, `Sampler` → `LatencySampler`, `SealFeed` → `SealPoller`, `Vigil` → `NetworkMonitor`, `Word` → `ReportedStatus` |
| `localnet` | `Founding` → `LocalNetworkCreator`, `Launcher` → `NodeProgram`, `Layout` → `NetworkFolder`, `Processes` → `NodeProcesses`, `Rehearsal` → `ClassCacheTraining`, `Trial` → `MultiHostTrial` |
| `member.accounts` | `Holdings` → `FoundingHoldings` |
| `member.audit` | `Replay` → `AuditReplay` |
| `member.ceremony` | `Description` → `MemberDescription`, `DescriptionFile` → `MemberDescriptionFile`, `Proposal` → `GenesisProposal`, `Review` → `GenesisSummary`, `Secrets` → `SecretFiles`, `Site` → `PlannedNode` |
| `member.node` | `Address` → `HostAndPort`, `Exec` → `Execv`, `Settings` → `TomlSettings` |
| `ordering` | `Admission` → `ProposalValidator`, `Alarm` → `DeadlineTimer`, `Attendance` → `VoterActivity`, `Backfill` → `BackfillClient`, `Certificates` → `CertificateStore`, `Chain` → `FinalizedChain`, `Checks` → `SignatureCheckQueue`, `DeferringDisk` → `WriteCoalescingDisk`, `Guard` → `VoteSigner`, `Helpdesk` → `BackfillServer`, `LeaderWatch` → `LeaderFailureDetector`, `Outbox` → `VoteBroadcaster`, `Pace` → `ProposalSchedule`, `Readiness` → `OrderingReadiness`, `Refill` → `BlockSync`, `Round` → `ViewState`, `Rounds` → `ActiveViews`, `Scrubber` → `ChainScrubber`, `StartCheck` → `RollbackCheck`, `Table` → `OrderingTable`, `Tally` → `VoteCollector` |
| `ordering.scenario` | `StartCheckTest` → `RollbackCheckTest` |
| `protocol.chain` | `Segment` → `ChainSegment` |
| `protocol.codec` | `JsonMistakes` → `JsonErrors`, `Reader` → `LayoutReader`, `Writer` → `LayoutWriter` |
| `protocol.crypto` | `BatchRehearsal` → `SignatureWarmUpWorkload`, `Claim` → `SignatureClaim`, `Domain` → `HashDomain`, `HashRehearsal` → `HashWarmUpWorkload`, `JoinMemory` → `MerkleJoinCache`, `Signatures` → `CommitteeSignatures` |
| `protocol.curve` | `Buckets` → `PippengerBuckets`, `Decoder` → `PointDecoder`, `Equation` → `SignatureEquation`, `Lane` → `VectorLane`, `Vectors` → `VectorSupport` |
| `protocol.dispersal` | `Intake` → `TransactionIntake`, `Tick` → `TickPhase`, `TickTest` → `TickPhaseTest` |
| `protocol.erasure` | `Matrix` → `CodingMatrix`, `Slices` → `SliceConsumer` |
| `protocol.follow` | `TipSurvey` → `ChainTipQuery` |
| `protocol.genesis` | `AccountsPin` → `OpeningAccountsDigest`, `Margin` → `FaultMargin`, `Statement` → `Signable` |
| `protocol.locker` | `EvidenceLocker` → `EvidenceStore` |
| `protocol.message` | `Wanted` → `ChunkQuery` |
| `protocol.port` | `FirstRecord` → `DiskHeader`, `Identity` → `NodeIdentity`, `Inventory` → `DiskInventory` |
| `protocol.register` | `Filed` → `RegisterRecord` |
| `protocol.statement` | `ChainPage` → `EntryChainPage`, `ChainQuery` → `EntryChainQuery` |
| `protocol.transaction` | `Body` → `TransactionBody`, `Names` → `DisplayNames` |
| `protocol.verify` | `CommitteeCheck` → `CommitteeVerifier`, `Forgers` → `KnownForgers` |
| `protocol.wire` | `Fields` → `ProtobufFields` |
| `runtime` | `Life` → `Incarnation`, `NodeSlot` → `NodeDispatcher`, `Operator` → `OperatorClient`, `Pools` → `WorkerPools`, `RollCall` → `PeerStatusPoll` |
| `runtime.disk` | `BlobSweeper` → `BlobGarbageCollector`, `Store` → `BlockingStore`, `SyncMark` → `SyncWatermark` |
| `runtime.link` | `Admission` → `InboundPolicy`, `AdmissionTest` → `InboundPolicyTest`, `Allowance` → `PeerQuota`, `Crowding` → `InboundMemoryLimit`, `Doorway` → `ConnectionAcceptor`, `Outbox` → `SendQueue`, `Trouble` → `LinkFailure`, `Turns` → `LinkScheduler` |
| `runtime.metrics` | `Catalogue` → `MetricDefinitions`, `Exchange` → `OperatorHttpHandler`, `OperatorPort` → `OperatorHttpServer`, `OperatorPortTest` → `OperatorHttpServerTest`, `Pages` → `OperatorEndpoints`, `Question` → `SingleFlightQuery`, `Subject` → `ObservedNode` |
| `runtime.monitor` | `Figures` → `MetricsRegistry`, `LogLines` → `SanitizingAppender`, `Printable` → `PrintableText`, `ProcessFigures` → `ProcessStats`, `Throttle` → `LogThrottle` |
| `storage` | `Admission` → `PieceAdmission`, `Backlog` → `RepairQueue`, `Bookkeeper` → `RetentionTracker`, `GapPace` → `GapFillPacer`, `GapPaceTest` → `GapFillPacerTest`, `Healer` → `PieceRepairer`, `HealingPace` → `RepairPacer`, `HealingPaceTest` → `RepairPacerTest`, `Holder` → `PieceReceiver`, `Holding` → `StoredPiece`, `Missing` → `MissingPieces`, `Scrubber` → `PieceScrubber`, `ServingLane` → `PieceReadQueue`, `Shelf` → `PieceStore`, `Standing` → `StorageReadiness`, `Table` → `StorageTable` |
| `storage.scenario` | `HealingTest` → `RepairTest` |
| `testbed.bench` | `Director` → `FaultDirector`, `Levers` → `RunControls`, `Merge` → `RecordMerger`, `Programme` → `RunPlan`, `Rendezvous` → `StartBarrier`, `Run` → `BenchRun`, `Saboteur` → `FaultInjector`, `Venue` → `BenchNetwork` |
| `testbed.bench.drive` | `Backlog` → `MemberBacklog`, `Driver` → `LoadDriver`, `KeyRing` → `SigningKeyCache`, `Members` → `MemberClients`, `Readers` → `ReadLoad`, `Transactions` → `RowSigner`, `Witness` → `ReceiptChecker` |
| `testbed.bench.fault` | `Action` → `FaultAction`, `Lying` → `LieFault`, `Mishap` → `NodeFault`, `Role` → `TargetRole`, `Switchboard` → `FaultSwitches`, `SwitchboardTest` → `FaultSwitchesTest`, `Target` → `FaultTarget` |
| `testbed.bench.load` | `Column` → `LongList`, `Popularity` → `ZipfSampler`, `Share` → `MemberShare`, `TangledLoad` → `EdgeCaseLoad` |
| `testbed.bench.measure` | `Meter` → `UsageMeter`, `Tally` → `CounterTotals` |
| `testbed.bench.side` | `Calls` → `RecordedCalls`, `TradingFloor` → `SharedTraders` |
| `testbed.bounds` | `GreedyLearner` → `GreedyStateSyncClient` |
| `testbed.campaign` | `Catalogue` → `ScenarioCatalogue`, `Conductor` → `ScenarioRunner`, `Part` → `ScenarioGroup`, `PartDirector` → `ScenarioGroupRunner`, `Performance` → `ScenarioResult`, `ScenarioFigures` → `ScenarioMetrics`, `Verdict` → `GroupVerdict` |
| `testbed.demo` | `Stage` → `DemoShell`, `Story` → `DemoScript`, `StoryFailedException` → `DemoFailedException`, `Turning` → `FalseRootExecutor` |
| `testbed.history` | `Books` → `PossibleBalances`, `Ending` → `SendOutcome`, `Feed` → `JoinedFeed`, `Findings` → `ViolationLog`, `Grouping` → `RowGrouping`, `Judgement` → `HistoryVerdict`, `Order` → `ReceiptOrder`, `Read` → `AnsweredRead`, `Register` → `RegisterSnapshot`, `Replay` → `TransferReplay`, `Setting` → `RunSetting`, `SideSightings` → `SideProofTimes`, `Sightings` → `FirstProofTimes`, `Table` → `RecordTable`, `Violation` → `HistoryViolation` |
| `testbed.liar` | `BadTeacher` → `BadSnapshotServer`, `Censor` → `CensoringLeader`, `Falsehood` → `PageFalsification`, `Insider` → `AdversaryIdentity`, `Junk` → `JunkTransactions`, `Liar` → `ByzantineBehaviour`, `LiarChain` → `ByzantineInterceptor`, `Pacing` → `ActionPacer`, `Plot` → `AdversaryPlan`, `PlotFile` → `AdversaryPlanFile`, `Recent` → `BoundedCache`, `RogueLane` → `RogueDisperser`, `Scene` → `AdversaryContext`, `Turncoat` → `ByzantineNode`, `Variant` → `LieVariant`, `Vigour` → `AttackIntensity` |
| `testbed.link` | `SharedRate` → `LinkDirection` |
| `testbed.model` | `AccountRules` → `ModelAccountRules`, `Attempt` → `ModelTransaction`, `Charter` → `ModelParameters`, `Consent` → `ModelSigners`, `HoldRules` → `ModelHoldRules`, `Moment` → `ModelBlockTime`, `MoneyRules` → `ModelMoneyRules`, `Records` → `ModelState`, `Refusal` → `ModelRefusal`, `Rules` → `ModelRules`, `Totals` → `ModelTotals` |
| `testbed.plant` | `Bug` → `PlantedBug`, `Hunt` → `PlantedBugRunner` |
| `testbed.scenario.liar` | `RudeClientTest` → `HostileClientTest`, `Siege` → `AttackFixture` |
| `testbed.scenario.statement` | `Office` → `IndexedLedger` |
| `testbed.sim` | `Conspiracy` → `SimAdversary`, `Envelope` → `SimMessage`, `Life` → `SimIncarnation`, `Links` → `SimNetwork`, `Mix` → `TraceHash`, `Program` → `NodeFactory`, `Puppet` → `ScriptedMachine`, `Size` → `NetworkSize`, `Weather` → `SimConditions`, `World` → `SimWorld`, `WorldTest` → `SimWorldTest` |
| `testbed.sim.chaos` | `ByzantineMishaps` → `ByzantineFaults`, `DiskMishaps` → `DiskFaults`, `Garbler` → `MessageCorruptor`, `Mishap` → `ChaosFault`, `NetworkMishaps` → `NetworkFaults`, `Orphaner` → `ForkingLeader`, `ProcessMishaps` → `ProcessFaults`, `Sizes` → `SizeDistribution`, `SnapshotMishaps` → `SnapshotFaults`, `Storm` → `ChaosContext`, `Sweep` → `SeedSweep` |
| `testbed.sim.check` | `Batches` → `DispersedBatches`, `BlindOrderers` → `NoDataToOrderers`, `Disks` → `DiskSearch`, `Model` → `ReferenceExecution`, `Votes` → `ObservedVotes` |
| `testbed.sim.ledger` | `Trading` → `TradeWorkload`, `Transactions` → `TransactionGenerator` |
| `testbed.sim.search` | `Move` → `AttackMove`, `Party` → `ParticipantKind` |
| `testbed.trade` | `Blunders` → `RandomOperations`, `Deals` → `PlausibleOperations`, `Keys` → `TraderKeys` |
