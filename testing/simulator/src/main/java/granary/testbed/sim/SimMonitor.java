package granary.testbed.sim;

import granary.protocol.genesis.Peer;
import granary.protocol.port.Monitor;
import granary.protocol.verify.Fault;
import granary.testbed.sim.cost.Resources;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Records what one process reported to its operator, over all of its incarnations. */
public final class SimMonitor implements Monitor {
    private final SimProcess process;
    private final Map<String, Long> counts = new HashMap<>();
    private final Map<String, Long> gauges = new HashMap<>();
    private final Set<Blame> blames = new LinkedHashSet<>();

    private final Set<String> warnings = new LinkedHashSet<>();

    public record Blame(Peer peer, Fault fault) {}

    SimMonitor(SimProcess process) {
        this.process = process;
    }

    /** A count or a gauge; zero if it was never reported. */
    public long metric(String name) {
        return counts.getOrDefault(name, gauges.getOrDefault(name, 0L));
    }

    public SortedMap<String, Long> metrics() {
        SortedMap<String, Long> metrics = counts();
        metrics.putAll(gauges);
        return metrics;
    }

    public SortedMap<String, Long> counts() {
        return new TreeMap<>(counts);
    }

    /** Each once, in the order in which they first came. */
    public List<Blame> blames() {
        return List.copyOf(blames);
    }

    /** Each once, in the order in which they first came. */
    public List<String> warnings() {
        return List.copyOf(warnings);
    }

    public boolean hasBlamed(Peer peer, Fault fault) {
        return blames.contains(new Blame(peer, fault));
    }

    @Override
    public void count(String name, long amount) {
        counts.merge(name, amount, Long::sum);
        Resources resources = process.world.resources();
        if (resources != null) {
            resources.meter().counted(name, amount);
        }
    }

    @Override
    public void gauge(String name, long value) {
        gauges.put(name, value);
    }

    @Override
    public void warn(String sentence) {
        warnings.add(sentence);
    }

    @Override
    public void time(String stage, long millis) {
        // Simulated delays are drawn, so they say nothing about a stage.
    }

    @Override
    public void blame(Peer peer, Fault fault) {
        blames.add(new Blame(peer, fault));
        count("blamed." + fault, 1);
        process.world.observers().forEach(observer -> observer.blamed(process, peer, fault));
    }
}
