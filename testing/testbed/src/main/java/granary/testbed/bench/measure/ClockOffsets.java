package granary.testbed.bench.measure;

import granary.protocol.genesis.NodeId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/**
 * Bounds how far apart the clocks of two load machines were, without trusting either to be right. A node reads its own
 * clock between a machine's query and the answer, which pins the offset between the two to an interval. Two machines'
 * intervals for one node then pin their offset from each other.
 */
public final class ClockOffsets {
    private static final long WINDOW_MICROS = 10_000_000;
    /** What two clocks may drift within one window: 200 parts in a million. */
    private static final long DRIFT_MICROS = 2_000;

    private final Map<Occasion, Offset> tightest = new HashMap<>();

    /** One process of one node, in one window of the run. */
    public record Occasion(NodeId node, long pid, long window) {}

    /** The node's clock was ahead of the run's by an amount between these two. */
    public record Offset(Occasion occasion, long leastMicros, long mostMicros) {
        long widthMicros() {
            return mostMicros - leastMicros;
        }
    }

    synchronized void observe(NodeId node, long pid, long askedMicros, long nodeMicros, long answeredMicros) {
        var occasion = new Occasion(node, pid, askedMicros / WINDOW_MICROS);
        tightest.merge(
                occasion,
                new Offset(occasion, nodeMicros - answeredMicros, nodeMicros - askedMicros),
                BinaryOperator.minBy(Comparator.comparingLong(Offset::widthMicros)));
    }

    synchronized List<Offset> all() {
        return List.copyOf(tightest.values());
    }

    /** The most by which the two run clocks differed in any window. Empty if no node ever answered both. */
    public static OptionalLong skewMicros(List<Offset> one, List<Offset> other) {
        Map<Occasion, Offset> others = other.stream().collect(Collectors.toMap(Offset::occasion, offset -> offset));
        var byWindow = new HashMap<Long, Long>();
        for (Offset ours : one) {
            Offset theirs = others.get(ours.occasion());
            if (theirs != null) {
                long bound =
                        Math.max(ours.mostMicros() - theirs.leastMicros(), theirs.mostMicros() - ours.leastMicros());
                byWindow.merge(ours.occasion().window(), bound + DRIFT_MICROS, Math::min);
            }
        }
        return byWindow.values().stream().mapToLong(Long::longValue).max();
    }
}
