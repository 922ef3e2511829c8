package granary.testbed.commands;

import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.execution.ExecutionNode;
import granary.runtime.SetupException;
import granary.runtime.monitor.DefaultLogging;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.TracePrinter;
import granary.testbed.sim.chaos.ChaosRun;
import granary.testbed.sim.chaos.RunReport;
import granary.testbed.sim.chaos.SeedSweep;
import granary.testbed.sim.chaos.SizeDistribution;
import granary.testbed.sim.chaos.Watchdog;
import granary.testbed.sim.load.LoadPlan;
import granary.testbed.sim.load.LoadRun;
import granary.testbed.sim.search.AttackSearch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "sim", description = "Run the ledger in the deterministic simulator, under faults drawn from a seed.")
public final class SimCommand extends BaseCommand implements Callable<Integer> {
    private static final long PROGRESS_NANOS = 5_000_000_000L;
    private static final Duration OVERDUE = Duration.ofMinutes(1);

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "The first seed. With --load it may be left out, and is then 1.")
    @Nullable
    Long seed;

    @Option(names = "--runs", paramLabel = "N", description = "How many consecutive seeds to run (default: 1).")
    long runs = 1;

    @Option(names = "--size", paramLabel = "SIZE", description = "small, between, full, or mixed (the default).")
    SizeDistribution sizes = SizeDistribution.MIXED;

    @Option(names = "--threads", paramLabel = "N", description = "Runs at a time (default: one for each core).")
    int threads = Runtime.getRuntime().availableProcessors();

    // Shows how a run came to fail. Off because it prints every message. Turn it on to study one seed. Its cost was not
    // measured. See journal/simulator.md.
    @Option(names = "--trace", description = "Print every message and fault of one run to standard error.")
    boolean trace;

    @ArgGroup(
            exclusive = false,
            heading = "%nTo measure waits, with links that have a rate and work that takes time:%n")
    @Nullable
    SimLoadOptions load;

    private long finished;
    private long failed;
    private long lastProgressNanos = System.nanoTime();

    @Override
    public Integer call() {
        // Chaos runs fork ordering on purpose, and the alarms of simulated executors would look like failures.
        DefaultLogging.silence(ExecutionNode.class.getPackageName());
        if (load != null) {
            LoadPlan plan = load.plan(
                    seed == null ? 1 : seed, sizes == SizeDistribution.SMALL ? NetworkSize.SMALL : NetworkSize.FULL);
            return load.searchSeconds == null ? measure(plan) : search(plan, load.searchSeconds, load.out);
        }
        if (seed == null) {
            throw new SetupException("give --seed, or --load");
        }
        if (runs < 1 || threads < 1 || (trace && runs > 1)) {
            throw new SetupException("--runs and --threads must be at least 1, and --trace is for a single run");
        }
        SeedSweep.Summary summary;
        try (var watchdog = new Watchdog(OVERDUE, common::progress)) {
            summary = SeedSweep.of(seed, runs, threads, watchdog.watching(this::run), this::onFinished);
        }
        common.print(asJson(summary), forPeople(summary));
        return summary.failures().isEmpty() ? ExitCode.DONE : ExitCode.REFUSED;
    }

    private int measure(LoadPlan plan) {
        if (runs != 1 || sizes == SizeDistribution.BETWEEN) {
            throw new SetupException("--load is for a single run, of the size small or full");
        }
        var run = new LoadRun(plan);
        if (trace) {
            run.world().observe(new TracePrinter(run.world(), common::progress));
        }
        for (long second = 10; second < plan.seconds() + plan.drainSeconds(); second += 10) {
            long reached = second;
            run.at(second * 1000, () -> common.progress("%d s: %,d saved".formatted(reached, run.savedSoFar())));
        }
        var output = new SimLoadOutput(run.run());
        common.print(output.json(), output.forPeople());
        return ExitCode.DONE;
    }

    private int search(LoadPlan plan, int seconds, @Nullable Path out) {
        if (out == null || threads < 1 || !plan.faults().isEmpty()) {
            throw new SetupException("--search needs --out and at least one thread, and takes no --faults");
        }
        long endNanos = System.nanoTime() + Duration.ofSeconds(seconds).toNanos();
        var output = new SimSearchOutput(out);
        new AttackSearch(plan)
                .run(threads, () -> System.nanoTime() - endNanos > 0, outcome -> common.progress(output.keep(outcome)));
        common.print(output.json(), output.forPeople());
        return output.anyFailed() ? ExitCode.REFUSED : ExitCode.DONE;
    }

    private RunReport run(long runSeed) {
        var run = new ChaosRun(runSeed, sizes);
        if (trace) {
            run.world().observe(new TracePrinter(run.world(), common::progress));
        }
        return run.run();
    }

    private void onFinished(RunReport report) {
        finished++;
        if (report.failure() != null) {
            failed++;
            common.progress(runs == 1 ? report.describeWithStack() : report.describe());
        }
        if (System.nanoTime() - lastProgressNanos > PROGRESS_NANOS) {
            lastProgressNanos = System.nanoTime();
            common.progress("%,d of %,d runs, %,d violations".formatted(finished, runs, failed));
        }
    }

    private static Map<String, Object> asJson(SeedSweep.Summary summary) {
        var json = new LinkedHashMap<String, Object>();
        json.put("runs", summary.runs());
        json.put("violations", summary.failures().size());
        json.put("trace_hash", HexFormat.of().toHexDigits(summary.traceHash()));
        json.put(
                "failed_seeds", summary.failures().stream().map(RunReport::seed).toList());
        json.put("events", summary.events());
        json.put("simulated_seconds", summary.simulatedMillis() / 1000);
        json.put("sizes", summary.sizes());
        json.put("faults", summary.fired());
        json.put("answers", summary.answers());
        json.put("counters", summary.counters());
        return json;
    }

    private static String forPeople(SeedSweep.Summary summary) {
        return table("Sizes", summary.sizes())
                + table("Faults that fired", summary.fired())
                + table("Answers to clients", summary.answers())
                + "%,d runs, %,d simulated seconds, %,d violations. Trace hash %016x."
                        .formatted(
                                summary.runs(),
                                summary.simulatedMillis() / 1000,
                                summary.failures().size(),
                                summary.traceHash());
    }

    private static String table(String title, Map<String, Long> counts) {
        return counts.entrySet().stream()
                .map(count -> "  %,14d  %s%n".formatted(count.getValue(), count.getKey()))
                .collect(Collectors.joining("", title + "\n", "\n"));
    }
}
