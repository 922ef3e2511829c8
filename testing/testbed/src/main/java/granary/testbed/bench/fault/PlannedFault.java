package granary.testbed.bench.fault;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A fault as a faults file, a campaign and an attack search all describe it, for real and for simulated nodes. */
public record PlannedFault(long atMillis, FaultAction action, FaultTarget target, long durationMillis) {
    /** A fault without times, for {@link FaultSchedule#hold}. */
    public static PlannedFault held(FaultAction action, FaultTarget target) {
        return new PlannedFault(0, action, target, 0);
    }

    public long endMillis() {
        return atMillis + durationMillis;
    }

    /** The members that these faults make lie at any time. */
    public static Set<Integer> lyingMembersAmong(List<PlannedFault> faults) {
        return faults.stream()
                .filter(fault -> fault.action() instanceof LieFault)
                .flatMap(fault -> fault.target().members().stream())
                .collect(Collectors.toSet());
    }

    /** Whether both slow links, and the next begins just as this one ends. */
    boolean rampsInto(PlannedFault next) {
        return action instanceof LinkFault && next.action instanceof LinkFault && next.atMillis == endMillis();
    }

    /** Whether it is done from inside the node, which only a node started by the testbed allows. */
    public boolean needsSwitchboard() {
        return action == NodeFault.ISOLATE || !(action instanceof NodeFault);
    }
}
