package granary.testbed.sim.chaos;

import granary.protocol.genesis.Layer;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.ledger.Simulation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps each layer within the faults that it promises to survive. Crashes, pauses and partitions are free, since they
 * may cost only time. A Byzantine node counts for ever. A node that lost data counts until it says that it is ready.
 */
final class FaultBudget implements Observer {
    private final Simulation ledger;
    private final Set<SimNode> lost = new LinkedHashSet<>();

    FaultBudget(Simulation ledger) {
        this.ledger = ledger;
    }

    @Override
    public void diskReplaced(SimNode node) {
        lost.add(node);
    }

    /** The nodes that count among the layer's faults now. */
    List<SimNode> spentOn(Layer layer) {
        lost.removeIf(SimNode::isReady);
        return ledger.world().nodes(layer).stream()
                .filter(node ->
                        !node.isHonest() || lost.contains(node) || node.disk().hasRot())
                .toList();
    }

    int left(Layer layer) {
        return ledger.world().genesis().committee(layer).faults()
                - spentOn(layer).size();
    }

    /** The honest nodes of which any one could become faulty now. */
    List<SimNode> affordable(Layer layer) {
        int left = left(layer);
        // Wiping every executor overdraws the budget, which must not make every executor free to lie.
        List<SimNode> candidates = left > 0 ? ledger.world().nodes(layer) : left == 0 ? spentOn(layer) : List.of();
        return candidates.stream().filter(SimNode::isHonest).toList();
    }

    boolean affords(SimNode node) {
        return affordable(node.id().layer()).contains(node);
    }
}
