package granary.testbed.bench.fault;

import granary.protocol.genesis.NodeId;
import granary.testbed.byzantine.plan.Lie;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A fault as it really happened. It reached its first node at {@code startMicros} and had left its last at {@code
 * endMicros}. It held all of them from {@code struckMicros} until {@code releasedMicros}.
 */
public record ExecutedFault(
        PlannedFault planned,
        List<NodeId> nodes,
        long startMicros,
        long struckMicros,
        long releasedMicros,
        long endMicros) {
    public static Set<NodeId> falseSignersAmong(List<ExecutedFault> faults) {
        return faults.stream()
                .filter(fault -> fault.planned().action() instanceof LieFault lying && lying.lie() == Lie.FALSE_ROOT)
                .flatMap(fault -> fault.nodes().stream())
                .collect(Collectors.toSet());
    }
}
