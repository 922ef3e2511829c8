package granary.gateway.watch;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.FaultMargin;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import java.util.List;
import java.util.Map;

/**
 * The health of one layer's nodes, and how many more faults the layer tolerates. Every unhealthy node counts as a
 * fault.
 */
public record LayerHealth(Committee committee, List<NodeHealth> nodes) {
    static LayerHealth of(
            Committee committee, Map<NodeId, ReportedStatus> reportedStatuses, Map<Principal, String> charges) {
        return new LayerHealth(
                committee,
                committee.nodes().stream()
                        .map(node -> new NodeHealth(node, reportedStatuses.get(node), charges.get(node)))
                        .toList());
    }

    /** The result is negative when the layer has more faults than it tolerates. */
    public long faultsToSpare() {
        return margin().faultsToSpare();
    }

    public boolean hasQuorum() {
        return margin().hasQuorum();
    }

    private FaultMargin margin() {
        return new FaultMargin(
                committee,
                nodes.stream()
                        .filter(node -> node.condition() == NodeHealth.Condition.HEALTHY)
                        .count(),
                nodes.stream().filter(NodeHealth::isWorking).count());
    }
}
