package granary.runtime.monitor;

import granary.protocol.genesis.Peer;
import granary.protocol.port.Monitor;
import granary.protocol.verify.Fault;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The counters, gauges and latency histograms of one node or client, since its process started. The registry is safe to
 * share between threads.
 */
public final class MetricsRegistry implements Monitor {
    private static final Logger LOG = LoggerFactory.getLogger(MetricsRegistry.class);

    /** Beyond this many pairs of a peer and a fault, new peers are counted together. */
    static final int MAX_BLAMES = 512;

    private final Map<Blame, AtomicLong> blames = new ConcurrentHashMap<>();
    private final Map<String, AtomicLong> counters = new ConcurrentHashMap<>();
    private final Map<String, AtomicLong> gauges = new ConcurrentHashMap<>();
    private final Map<String, Stage> stages = new ConcurrentHashMap<>();
    private final ThrottledLog log = new ThrottledLog(LOG);

    /** The peer is a node, or a member for all of its clients. */
    public record Blame(String peer, Fault fault) {}

    public record Times(List<Long> countsUpTo, long count, long sumMillis) {}

    @Override
    public void count(String name, long amount) {
        valueIn(counters, name).addAndGet(amount);
    }

    @Override
    public void gauge(String name, long value) {
        valueIn(gauges, name).set(value);
    }

    @Override
    public void time(String stage, long millis) {
        stages.computeIfAbsent(stage, _ -> new Stage()).record(millis);
    }

    @Override
    public void warn(String sentence) {
        log.warn(sentence, () -> sentence);
    }

    @Override
    public void blame(Peer peer, Fault fault) {
        String name = "blamed." + fault;
        count(name, 1);
        var blame = new Blame(peer.toString(), fault);
        boolean fits = blames.size() < MAX_BLAMES || blames.containsKey(blame);
        blames.computeIfAbsent(fits ? blame : new Blame("others", fault), _ -> new AtomicLong())
                .incrementAndGet();
        log.warn(
                name,
                () -> peer + " misbehaved: " + fault.explanation()
                        + ". It was ignored; if this goes on, tell its owner");
    }

    public SortedMap<String, Long> snapshot() {
        SortedMap<String, Long> metrics = counters();
        metrics.putAll(gauges());
        stages.forEach((name, stage) -> stage.addTo(metrics, "time." + name));
        return metrics;
    }

    public SortedMap<String, Long> counters() {
        return readInto(new TreeMap<>(), counters);
    }

    public SortedMap<String, Long> gauges() {
        return readInto(new TreeMap<>(), gauges);
    }

    public SortedMap<Blame, Long> blames() {
        return readInto(new TreeMap<>(Comparator.comparing(Blame::peer).thenComparing(Blame::fault)), blames);
    }

    /** Returns each stage's histogram, as cumulative counts at these bounds. */
    public SortedMap<String, Times> times(long[] boundsMillis) {
        var times = new TreeMap<String, Times>();
        stages.forEach((name, stage) -> times.put(name, stage.within(boundsMillis)));
        return times;
    }

    /** A plain look is cheaper, and takes no lock where two names share a bucket. */
    private static AtomicLong valueIn(Map<String, AtomicLong> values, String name) {
        AtomicLong value = values.get(name);
        return value != null ? value : values.computeIfAbsent(name, _ -> new AtomicLong());
    }

    private static <K> SortedMap<K, Long> readInto(SortedMap<K, Long> copy, Map<K, AtomicLong> values) {
        values.forEach((key, value) -> copy.put(key, value.get()));
        return copy;
    }

    private static final class Stage {
        private static final long LONGEST_MILLIS = Duration.ofDays(1).toMillis();

        private final Histogram histogram = new Histogram(2);
        private long sumMillis;

        synchronized void record(long millis) {
            // A stage that spans two machines' clocks can seem to take any time at all.
            long plausible = Math.clamp(millis, 0, LONGEST_MILLIS);
            histogram.recordValue(plausible);
            sumMillis += plausible;
        }

        synchronized Times within(long[] boundsMillis) {
            List<Long> counts = LongStream.of(boundsMillis)
                    .mapToObj(bound -> histogram.getCountBetweenValues(0, bound))
                    .toList();
            return new Times(counts, histogram.getTotalCount(), sumMillis);
        }

        synchronized void addTo(Map<String, Long> metrics, String name) {
            metrics.put(name + ".count", histogram.getTotalCount());
            metrics.put(name + ".sum", sumMillis);
            metrics.put(name + ".p50", histogram.getValueAtPercentile(50));
            metrics.put(name + ".p99", histogram.getValueAtPercentile(99));
            metrics.put(name + ".max", histogram.getMaxValue());
        }
    }
}
