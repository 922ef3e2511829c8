package granary.testbed.sim.chaos;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Many runs, of consecutive seeds, on several threads. The result does not depend on how many. */
public final class SeedSweep {
    private final List<RunReport> failures = new ArrayList<>();
    private final SortedMap<String, Long> sizes = new TreeMap<>();
    private final SortedMap<String, Long> fired = new TreeMap<>();
    private final SortedMap<String, Long> answers = new TreeMap<>();
    private final SortedMap<String, Long> counters = new TreeMap<>();
    private long runs;
    private long events;
    private long simulatedMillis;
    private long traceHash;

    /** Its trace hash is the sum of the runs' hashes, so that the order in which they finish does not matter. */
    public record Summary(
            long runs,
            List<RunReport> failures,
            long traceHash,
            long events,
            long simulatedMillis,
            SortedMap<String, Long> sizes,
            SortedMap<String, Long> fired,
            SortedMap<String, Long> answers,
            SortedMap<String, Long> counters) {}

    private SeedSweep() {}

    /** Tells {@code progress} of each run as it ends, on one thread at a time. */
    public static Summary of(
            long firstSeed, long runs, int threads, LongFunction<RunReport> run, Consumer<RunReport> progress) {
        var sweep = new SeedSweep();
        var next = new AtomicLong();
        Runnable worker = () -> {
            for (long index = next.getAndIncrement(); index < runs; index = next.getAndIncrement()) {
                sweep.add(run.apply(firstSeed + index), progress);
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            Stream.generate(() -> CompletableFuture.runAsync(worker, pool))
                    .limit(threads)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return sweep.summary();
    }

    private synchronized void add(RunReport report, Consumer<RunReport> progress) {
        runs++;
        events += report.events();
        simulatedMillis += report.simulatedMillis();
        traceHash += report.traceHash();
        sizes.merge(SizeDistribution.of(report.size()).toString(), 1L, Long::sum);
        report.fired().forEach((fault, times) -> fired.merge(fault, times, Long::sum));
        report.answers().forEach((answer, times) -> answers.merge(answer, times, Long::sum));
        report.counters().forEach((counter, times) -> counters.merge(counter, times, Long::sum));
        if (report.failure() != null) {
            failures.add(report);
        }
        progress.accept(report);
    }

    private synchronized Summary summary() {
        failures.sort(Comparator.comparingLong(RunReport::seed));
        return new Summary(
                runs, List.copyOf(failures), traceHash, events, simulatedMillis, sizes, fired, answers, counters);
    }
}
