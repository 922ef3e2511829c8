package granary.runtime.monitor;

import granary.protocol.genesis.Peer;
import granary.protocol.port.Monitor;
import granary.protocol.verify.Fault;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The counters, gauges and times of one node or client, since its process started. Safe to share between threads. */
public final class Figures implements Monitor {
    private static final Logger LOG = LoggerFactory.getLogger(Figures.class);

    private final Map<String, AtomicLong> counters = new ConcurrentHashMap<>();
    private final Map<String, AtomicLong> gauges = new ConcurrentHashMap<>();
    private final Map<String, Stage> stages = new ConcurrentHashMap<>();
    private final ThrottledLog log = new ThrottledLog(LOG);

    @Override
    public void count(String name, long amount) {
        counters.computeIfAbsent(name, _ -> new AtomicLong()).addAndGet(amount);
    }

    @Override
    public void gauge(String name, long value) {
        gauges.computeIfAbsent(name, _ -> new AtomicLong()).set(value);
    }

    @Override
    public void time(String stage, long millis) {
        stages.computeIfAbsent(stage, _ -> new Stage()).record(millis);
    }

    @Override
    public void blame(Peer peer, Fault fault) {
        String name = "blamed." + fault;
        count(name, 1);
        log.warn(name, () -> peer + " misbehaved: " + fault.explanation());
    }

    public SortedMap<String, Long> snapshot() {
        var figures = new TreeMap<String, Long>();
        counters.forEach((name, value) -> figures.put(name, value.get()));
        gauges.forEach((name, value) -> figures.put(name, value.get()));
        stages.forEach((name, stage) -> stage.addTo(figures, "time." + name));
        return figures;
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

        synchronized void addTo(Map<String, Long> figures, String name) {
            figures.put(name + ".count", histogram.getTotalCount());
            figures.put(name + ".sum", sumMillis);
            figures.put(name + ".p50", histogram.getValueAtPercentile(50));
            figures.put(name + ".p99", histogram.getValueAtPercentile(99));
            figures.put(name + ".max", histogram.getMaxValue());
        }
    }
}
