package granary.testbed.bench;

import granary.cli.terminal.ExitCode;
import granary.localnet.NetworkPlan;
import granary.runtime.SetupException;
import granary.testbed.bench.drive.MemberClients;
import granary.testbed.bench.fault.FaultSwitches;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.bench.load.MemberShare;
import granary.testbed.bench.measure.TransferLog;
import granary.testbed.bench.report.RecordFiles;
import granary.testbed.bench.report.RunRecord;
import granary.testbed.bench.report.Summary;
import granary.testbed.history.HistoryChecker;
import granary.testbed.history.verdict.HistoryVerdict;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a benchmark, from reading its options to writing its files. */
public final class Bench {
    private final BenchOptions options;
    private final Optional<FaultDirector> director;
    private final Consumer<String> progress;
    private volatile @Nullable BenchRun run;

    public Bench(BenchOptions options, Consumer<String> progress) {
        this(options, Optional.empty(), progress);
    }

    public Bench(BenchOptions options, Optional<FaultDirector> director, Consumer<String> progress) {
        this.options = options;
        this.director = director;
        this.progress = progress;
    }

    /**
     * Runs it, writes its files, and leaves nothing behind of a network that it started.
     *
     * @throws SetupException for bad input, before anything has started
     * @throws TimeoutException if the network never got as far as time 0
     */
    public Summary run() throws TimeoutException, IOException {
        RunRecord record;
        try (BenchNetwork benchNetwork = BenchNetwork.choose(options)) {
            progress.accept("preparing the load");
            RunPlan runPlan = RunPlan.of(options, benchNetwork, MemberShare.ALL);
            benchNetwork.preferCapacity(runPlan.fittingCapacity(), options.network());
            RecordFiles.clear(options.out());
            var onInterrupt = new Thread(() -> leave(benchNetwork), "bench-cleanup");
            Runtime.getRuntime().addShutdownHook(onInterrupt);
            try (var guard = new MemoryGuard()) {
                if (benchNetwork.isFresh() && benchNetwork.plan().size() == NetworkPlan.Size.FULL) {
                    guard.start(MemoryGuard.LINUX_MEMORY, this::stopForLackOfMemory);
                }
                record = perform(runPlan, benchNetwork);
                director.ifPresent(present -> present.inspect(benchNetwork.network(), record));
            } finally {
                leave(benchNetwork);
                forget(onInterrupt);
            }
        }
        return judge(record);
    }

    /** Plays one share of the load on a running network, and writes what {@link RecordMerger} needs. Returns its own log. */
    public TransferLog run(StartBarrier rendezvous) throws TimeoutException, IOException {
        try (BenchNetwork benchNetwork = BenchNetwork.choose(options)) {
            if (benchNetwork.isFresh()
                    || options.tradesPerSecond() > 0
                    || !(options.source() instanceof BenchOptions.Generated)) {
                throw new SetupException(
                        "--share needs a network that is running in --dir, a generated load, and no --trades-per-second");
            }
            progress.accept("preparing the load");
            RunPlan runPlan = RunPlan.of(options, benchNetwork, rendezvous.share());
            ShareRecord.clear(options.out());
            var faultSwitches = new FaultSwitches(benchNetwork.network()::dataDir);
            try (MemberClients members = members(runPlan, benchNetwork, rendezvous.share(), faultSwitches)) {
                var share = new BenchRun(options, runPlan, director, benchNetwork, members, faultSwitches, progress);
                share.perform(rendezvous).write(share.log(), options.out());
                return share.log();
            }
        }
    }

    private MemberClients members(
            RunPlan runPlan, BenchNetwork benchNetwork, MemberShare share, FaultSwitches faultSwitches) {
        return new MemberClients(
                benchNetwork.network(),
                share,
                options.transactionBytes(),
                options.keyed()
                        ? OptionalInt.of(options.transactionBytes() - BenchOptions.minBytes(true))
                        : OptionalInt.empty(),
                runPlan.links(),
                PlannedFault.lyingMembersAmong(
                        director.map(FaultDirector::repertoire).orElse(runPlan.faults())),
                faultSwitches);
    }

    private RunRecord perform(RunPlan runPlan, BenchNetwork benchNetwork) throws TimeoutException, IOException {
        progress.accept(
                benchNetwork.isFresh() ? "starting a fresh network" : "using the network running in " + options.dir());
        benchNetwork.open(runPlan.links());
        var faultSwitches = new FaultSwitches(benchNetwork.network()::dataDir);
        try (MemberClients members = members(runPlan, benchNetwork, MemberShare.ALL, faultSwitches)) {
            var started = new BenchRun(options, runPlan, director, benchNetwork, members, faultSwitches, progress);
            run = started;
            return started.perform();
        }
    }

    /** This ends the run as Ctrl-C would: the shutdown hook kills the nodes, and keeps their logs. */
    private void stopForLackOfMemory(long leftBytes) {
        progress.accept("stopping the run, because the machine has only %,d MB of memory left"
                .formatted(leftBytes / 1_000_000));
        System.exit(ExitCode.UNKNOWN);
    }

    /** A network that was running before gets its nodes back. A fresh one is about to go, faults and all. */
    private void leave(BenchNetwork benchNetwork) {
        BenchRun started = run;
        try (benchNetwork) {
            if (started != null && !benchNetwork.isFresh()) {
                started.endFaults();
            }
        }
    }

    private Summary judge(RunRecord record) throws IOException {
        progress.accept("writing and checking the record");
        RecordFiles.write(record, options.out());
        List<String> violations = new ArrayList<>(Objects.requireNonNull(run).violations());
        HistoryVerdict judgement = HistoryChecker.check(options.out());
        judgement.violations().forEach(violation -> violations.add(violation.toString()));
        var summary = new Summary(record, violations, judgement.notJudged());
        RecordFiles.write(summary, options.out());
        return summary;
    }

    private static void forget(Thread shutdownHook) {
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException _) {
            // The process is exiting, and the hook has its turn.
        }
    }
}
