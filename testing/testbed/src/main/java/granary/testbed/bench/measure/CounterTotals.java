package granary.testbed.bench.measure;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** How much a node's counters have grown since the measurement began, although they start from 0 in each new process. */
final class CounterTotals {
    private final SortedMap<String, Long> growth = new TreeMap<>();
    private Map<String, Long> latest = Map.of();
    private long pid;

    synchronized void observe(long fromPid, Map<String, Long> figures) {
        Map<String, Long> before = fromPid == pid ? latest : Map.of();
        figures.forEach((name, value) -> growth.merge(name, value - before.getOrDefault(name, 0L), Long::sum));
        pid = fromPid;
        latest = figures;
    }

    /** Forgets the growth so far. */
    synchronized void begin() {
        growth.clear();
    }

    synchronized long growth(String name) {
        return growth.getOrDefault(name, 0L);
    }

    synchronized SortedMap<String, Long> growth() {
        return new TreeMap<>(growth);
    }

    synchronized long latest(String name) {
        return latest.getOrDefault(name, 0L);
    }
}
