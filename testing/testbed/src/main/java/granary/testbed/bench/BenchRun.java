package granary.testbed.bench;

import granary.client.GranaryClient;
import granary.client.NodeQueries;
import granary.client.answer.WholeStateReading;
import granary.localnet.LocalNetwork;
import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.NodeId;
import granary.protocol.register.Account;
import granary.protocol.verify.Verifier;
import granary.testbed.bench.drive.LoadDriver;
import granary.testbed.bench.drive.MemberClients;
import granary.testbed.bench.drive.Provisioner;
import granary.testbed.bench.drive.ReadLoad;
import granary.testbed.bench.drive.ReceiptChecker;
import granary.testbed.bench.drive.WarmUp;
import granary.testbed.bench.fault.ExecutedFault;
import granary.testbed.bench.fault.FaultSchedule;
import granary.testbed.bench.fault.FaultSwitches;
import granary.testbed.bench.fault.NodeFault;
import granary.testbed.bench.load.Load;
import granary.testbed.bench.load.MemberShare;
import granary.testbed.bench.measure.ReadRecord;
import granary.testbed.bench.measure.RunClock;
import granary.testbed.bench.measure.SignedRoots;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.bench.measure.Usage;
import granary.testbed.bench.measure.UsageMeter;
import granary.testbed.bench.report.RunRecord;
import granary.testbed.bench.side.LienTrades;
import granary.testbed.bench.side.SideLoad;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One run on a network that is up: warm up, load and break it, let it recover, and read what it holds at the end. */
final class BenchRun {

    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final long ROOTS_TIMEOUT_MICROS = 10_000_000;
    private static final long SETTLE_MICROS = 2_000_000;
    private static final long POLL_MICROS = 200_000;

    private final BenchOptions options;
    private final RunPlan runPlan;
    private final Optional<FaultDirector> director;
    private final BenchNetwork benchNetwork;
    private final LocalNetwork network;
    private final MemberClients members;
    private final Consumer<String> progress;
    private final ReceiptChecker receiptChecker = new ReceiptChecker();
    private final Set<Long> listed = new HashSet<>();
    private final TransferLog log;
    private final UsageMeter meter;
    private final FaultInjector injector;
    private final NodeReplacements replacements;
    private volatile @Nullable FaultSchedule schedule;
    private Optional<WholeStateReading> sideLoadsStart = Optional.empty();
    private Optional<LienTrades> lienTrades = Optional.empty();

    BenchRun(
            BenchOptions options,
            RunPlan runPlan,
            Optional<FaultDirector> director,
            BenchNetwork benchNetwork,
            MemberClients members,
            FaultSwitches faultSwitches,
            Consumer<String> progress) {
        this.options = options;
        this.runPlan = runPlan;
        this.director = director;
        this.benchNetwork = benchNetwork;
        this.network = benchNetwork.network();
        this.members = members;
        this.progress = progress;
        log = new TransferLog(runPlan.load());
        meter = new UsageMeter(network, members::figures);
        replacements = new NodeReplacements(
                benchNetwork,
                runPlan.links(),
                () -> Objects.requireNonNull(schedule).awaitDue(NodeFault.REPLACE),
                progress);
        injector = new FaultInjector(benchNetwork, members, meter, faultSwitches, replacements, runPlan.links());
    }

    RunRecord perform() throws TimeoutException, IOException {
        SignedRoots fromGenesis = rootsFrom(1);
        RunRecord.Start start = prepare(fromGenesis);
        meter.begin();
        RunRecord record = perform(
                start, benchNetwork.isFresh() ? fromGenesis : rootsFrom(start.height()), RunClock.startingNow());
        receiptChecker.seeSignedRoots(
                record.end().roots(),
                ExecutedFault.falseSignersAmong(record.end().faults()));
        return record;
    }

    /** Plays one share of the members, in step with the machines that play the others. */
    ShareRecord perform(StartBarrier rendezvous) throws TimeoutException, IOException {
        RunClock clock = RunClock.startingAt(rendezvous.zero());
        RunRecord.Start start = prepare(clock);
        RunRecord record = perform(start, rootsFrom(benchNetwork.isFresh() ? 1 : start.height()), clock);
        return ShareRecord.of(options, rendezvous, record, receiptChecker, meter.offsets());
    }

    private SignedRoots rootsFrom(long height) {
        var queries = new NodeQueries(network.operator(), new Verifier(network.genesis(), Ed25519.SCHEME));
        return new SignedRoots(queries, height);
    }

    private RunRecord perform(RunRecord.Start start, SignedRoots roots, RunClock clock) throws IOException {
        Optional<SideLoad> side = options.tradesPerSecond() == 0
                ? Optional.empty()
                : Optional.of(new SideLoad(
                        network, members, receiptChecker, clock, sideLoadsStart.orElseThrow(), options.out()));
        RunRecord.Measured measured = measure(roots, clock, side);
        List<ExecutedFault> faults = awaitFaults(clock, roots);
        List<NodeId> notReady = awaitRecovery(faults);

        side.ifPresent(load -> load.awaitOutcomes(options.patience()));
        progress.accept("reading every balance");
        Optional<RunRecord.Balances> balances = wholeState().map(this::balancesIn);
        members.shareFloor();
        SortedMap<String, Long> sideTally =
                side.isEmpty() ? new TreeMap<>() : side.get().finish();
        collectRoots(roots, balances.map(RunRecord.Balances::height).orElse(0L));
        var end = new RunRecord.End(faults, notReady, balances, roots.all(), meter.soFar(clock), sideTally);
        return new RunRecord(
                network.genesis(),
                benchNetwork.plan(),
                options.transactionBytes(),
                RunRecord.Machines.ONE,
                start,
                measured,
                end);
    }

    TransferLog log() {
        return log;
    }

    /** What the files of the record cannot show. */
    List<String> violations() {
        return receiptChecker.violations();
    }

    /** Undoes whatever faults are open. For a run that is cut short, from any thread. */
    void endFaults() {
        FaultSchedule running = schedule;
        if (running != null) {
            running.finish();
        }
    }

    private RunRecord.Start prepare(RunClock clock) throws TimeoutException {
        long began = clock.micros();
        WholeStateReading start = startingState();
        // A reading of every balance ends only while none changes, so slower machines get as long again for theirs.
        long quietUntil = clock.micros() + (clock.micros() - began);
        Load warmUp = runPlan.warmUp(benchNetwork.plan(), members.share(), unusualAccounts(start));
        RunRecord.Balances balances = balancesIn(start);
        clock.sleepUntil(quietUntil);
        warmUp(warmUp, meter::rehearse);
        StartBarrier.require("undoing the warm-up", clock, StartBarrier.QUIET_FROM_MICROS);
        progress.accept("the warm-up is undone, and the load begins in " + -clock.micros() / 1_000_000 + " s");
        clock.sleepUntil(StartBarrier.METER_MICROS);
        // A node that is down keeps this waiting for seconds.
        var metering = CompletableFuture.runAsync(meter::begin, Thread::startVirtualThread);
        clock.sleepUntil(StartBarrier.MARK_MICROS);
        new WarmUp(members, receiptChecker, options.patience(), progress).mark();
        StartBarrier.require("learning the starting height", clock, 0);
        metering.join();
        members.shareFloor();
        clock.sleepUntil(0);
        return new RunRecord.Start(members.highestFloor(), Optional.of(balances));
    }

    private void warmUp(Load thereAndBack, Runnable everySecond) throws TimeoutException {
        new WarmUp(members, receiptChecker, options.patience(), progress)
                .run(thereAndBack, benchNetwork.plan().accounts(), readsPerSecond(), everySecond);
    }

    private double readsPerSecond() {
        return options.readsPerSecond() / members.share().count();
    }

    private RunRecord.Start prepare(SignedRoots fromGenesis) throws TimeoutException, IOException {
        int accounts = benchNetwork.plan().accounts();
        provision();
        Optional<LienTrades.Running> earlyTrades = lienTrades.map(LienTrades::warmUp);
        if (runPlan.warmUpSeconds() > 0 && accounts > 1) {
            warmUp(
                    runPlan.warmUp(
                            benchNetwork.plan(),
                            MemberShare.ALL,
                            benchNetwork.isFresh() ? Set.of() : unusualAccounts(startingState())),
                    () -> {
                        meter.rehearse();
                        if (benchNetwork.isFresh()) {
                            askForNewRoots(fromGenesis);
                        }
                    });
        }
        if (earlyTrades.isPresent()) {
            TransferLog early = earlyTrades.get().finish();
            if (!IntStream.range(0, early.rows()).allMatch(early::isSettled)) {
                throw new TimeoutException("a trade of the warm-up did not settle");
            }
        }
        if (injector.copyOlderDisks(director.map(FaultDirector::repertoire).orElse(runPlan.faults()))) {
            // The paused nodes catch up, and their disks move on from the copies.
            RunClock.startingNow().sleepUntil(SETTLE_MICROS);
        }
        boolean hasTrades = options.tradesPerSecond() > 0 || lienTrades.isPresent();
        if (benchNetwork.isFresh() && !hasTrades && !benchNetwork.plan().opened()) {
            return new RunRecord.Start(members.highestFloor(), Optional.empty());
        }
        WholeStateReading start = startingState();
        sideLoadsStart = Optional.of(start).filter(_ -> hasTrades);
        return new RunRecord.Start(start.height(), Optional.of(balancesIn(start)));
    }

    private void provision() throws TimeoutException {
        if (benchNetwork.isFresh() && benchNetwork.plan().opened()) {
            progress.accept("opening %,d accounts".formatted(benchNetwork.plan().accounts()));
            new Provisioner(network.genesis(), members, options.patience()).openAccounts(network);
        }
        if (options.lienTradesPerSecond() > 0) {
            progress.accept("opening the traders' accounts, and placing a lien for each trade");
            var trades = new LienTrades(
                    network,
                    members,
                    receiptChecker,
                    options.patience(),
                    options.lienTradesPerSecond(),
                    runPlan.warmUpSeconds(),
                    runPlan.loadMicros() / 1e6);
            trades.placeLiens();
            lienTrades = Optional.of(trades);
        }
        members.shareFloor();
    }

    /** These may be frozen, or have keys that the load lacks. */
    private Set<Long> unusualAccounts(WholeStateReading state) {
        return state.records(Account.class)
                .filter(account -> !RunRecord.Balances.isPlain(account, members.keys()::publicKeyOf))
                .map(Account::number)
                .collect(Collectors.toSet());
    }

    private RunRecord.Balances balancesIn(WholeStateReading state) {
        listed.addAll(unusualAccounts(state));
        return RunRecord.Balances.of(state, benchNetwork.plan().accounts(), members.keys()::publicKeyOf, listed);
    }

    private WholeStateReading startingState() throws TimeoutException {
        progress.accept("reading the starting balances");
        return wholeState().orElseThrow(() -> new TimeoutException("the running network does not answer reads"));
    }

    private RunRecord.Measured measure(SignedRoots roots, RunClock clock, Optional<SideLoad> side) throws IOException {
        // No member may read from before the start, where a warm-up transfer might not yet be undone.
        members.shareFloor();
        long signaturesBefore = members.signaturesMade();
        var driver = new LoadDriver(
                log,
                members,
                receiptChecker,
                clock,
                LoadDriver.Window.aheadOfClients(network.epoch().capacity()));
        var readers = new ReadLoad(
                driver, members, receiptChecker, clock, benchNetwork.plan().accounts());
        var faults = new FaultSchedule(clock, injector::aim, injector::faultable, progress);
        schedule = faults;
        driver.start();
        Optional<LienTrades.Running> trades = lienTrades.isEmpty()
                ? Optional.empty()
                : Optional.of(lienTrades.get().start(clock, sideLoadsStart.orElseThrow(), options.out()));
        readers.start(readsPerSecond());
        side.ifPresent(load -> load.start(options.tradesPerSecond()));
        faults.start(runPlan.faults());
        var period = new MeasuredPeriod(clock, driver, meter, () -> askForNewRoots(roots), progress);
        RunPlan played = runPlan;
        if (director.isPresent()) {
            var controls = new RunControls(clock, network, faults, driver, meter);
            period.await(
                    runPlan,
                    CompletableFuture.runAsync(() -> director.get().direct(controls), Thread::startVirtualThread));
            driver.endLoad();
            played = runPlan.endingAt(clock.micros());
        }
        period.await(played, options.patience());
        driver.stop();
        readers.stop();
        side.ifPresent(SideLoad::stopDrawing);
        Optional<TransferLog> tradeLog =
                trades.isEmpty() ? Optional.empty() : Optional.of(trades.get().finish());
        Usage usage = meter.soFar(clock);
        long signatures = members.signaturesMade() - signaturesBefore;
        List<ReadRecord> reads = readers.finish();
        return new RunRecord.Measured(
                played.loadMicros(), log, tradeLog, reads, usage, signatures, driver.meanSigningMillis());
    }

    /** Faults that outlast the load run their course, unless that would take long. */
    private List<ExecutedFault> awaitFaults(RunClock clock, SignedRoots roots) {
        FaultSchedule faults = Objects.requireNonNull(schedule);
        long lastEnd = runPlan.lastFaultEndBy(clock.micros() + RECOVERY_TIMEOUT.toMillis() * 1000);
        if (clock.micros() < lastEnd) {
            progress.accept("waiting for the last faults");
        }
        while (clock.micros() < lastEnd) {
            clock.sleepUntil(Math.min(lastEnd, clock.micros() + 1_000_000));
            askForNewRoots(roots);
        }
        return faults.finish();
    }

    /** Returns the nodes that did not recover, and with them any that died by themselves. */
    private List<NodeId> awaitRecovery(List<ExecutedFault> faults) {
        Set<NodeId> notReplaced = replacements.finish();
        List<NodeId> struck = faults.stream()
                .flatMap(fault -> fault.nodes().stream())
                .distinct()
                .toList();
        if (!struck.isEmpty()) {
            progress.accept("waiting for the " + struck.size() + " nodes that were struck to be ready");
        }
        List<NodeId> late =
                network.isTrial() ? network.notReady(network.nodes()) : network.awaitReady(struck, RECOVERY_TIMEOUT);
        return network.nodes().stream()
                .filter(node -> late.contains(node) || notReplaced.contains(node) || !network.mayBeRunning(node))
                .toList();
    }

    private Optional<WholeStateReading> wholeState() {
        members.shareFloor();
        GranaryClient reader = members.client(members.share().index());
        try {
            WholeStateReading reading = reader.wholeState(options.patience()).join();
            receiptChecker.seeSeal(reading.seal());
            reader.raiseFloor(reading.height());
            return Optional.of(reading);
        } catch (CompletionException e) {
            if (e.getCause() instanceof TimeoutException) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private void askForNewRoots(SignedRoots roots) {
        for (NodeId node : runningExecutors()) {
            var _ = roots.askForNew(node);
        }
    }

    /** Gives the slower executors a moment to reach the height of the balances, so that all are compared there. */
    private void collectRoots(SignedRoots roots, long height) {
        RunClock clock = RunClock.startingNow();
        runningExecutors().stream().map(roots::askForAll).toList().forEach(CompletableFuture::join);
        while (clock.micros() < ROOTS_TIMEOUT_MICROS
                && !runningExecutors().stream().allMatch(node -> roots.hasReached(node, height))) {
            askForNewRoots(roots);
            clock.sleepUntil(clock.micros() + POLL_MICROS);
        }
    }

    private List<NodeId> runningExecutors() {
        return network.epoch().execution().nodes().stream()
                .filter(network::mayBeRunning)
                .toList();
    }
}
