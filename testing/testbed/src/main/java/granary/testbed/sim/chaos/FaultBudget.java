package granary.testbed.sim.chaos;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps each layer within the faults that it promises to survive. Crashes, pauses and partitions are free, since they
 * may cost only time. A Byzantine node counts for ever. A node that lost data counts until it says that it is verified.
 * A vacant seat counts too, and so does a faulty leaver until its layer holds the earlier data.
 */
final class FaultBudget implements Observer {
    private final Simulation ledger;
    private final Set<SimNode> lost = new LinkedHashSet<>();
    private int firstVersionWithFaults;

    FaultBudget(Simulation ledger) {
        this.ledger = ledger;
    }

    @Override
    public void diskReplaced(SimNode node) {
        lost.add(node);
    }

    /** A new version waits for every node, so one liar can put it off until the members expel that liar, which these members do not. */
    void spendNothingBefore(int version) {
        firstVersionWithFaults = version;
    }

    /** The nodes that count among the layer's faults now. */
    List<SimNode> spentOn(Layer layer) {
        lost.removeIf(node -> node.isVerified() && ledger.world().nodes().contains(node));
        return ledger.world().nodes(layer).stream().filter(this::isSpent).toList();
    }

    int left(Layer layer) {
        Committee committee = ledger.world().epoch().committee(layer);
        int vacant = committee.size() - ledger.world().nodes(layer).size();
        return committee.faults() - vacant - spentOn(layer).size() - spentOnLeavers(committee);
    }

    private int spentOnLeavers(Committee committee) {
        SimWorld world = ledger.world();
        Epoch epoch = world.epoch();
        long complete = world.nodes(committee.layer()).stream()
                .filter(node -> node.isUp()
                        && !isSpent(node)
                        && node.epoch().number() == epoch.number()
                        && node.membership().complete())
                .count();
        return complete >= committee.liveQuorum()
                ? 0
                : (int) epoch.seatsLeft().stream()
                        .filter(seat -> seat.layer() == committee.layer()
                                && isSpent(world.holderOf(
                                        epoch.predecessors().seat(seat).key())))
                        .count();
    }

    private boolean isSpent(SimNode node) {
        return !node.isHonest() || lost.contains(node) || node.disk().hasRot();
    }

    /** The honest nodes of which any one could become faulty now. */
    List<SimNode> affordable(Layer layer) {
        if (ledger.world().epoch().version() < firstVersionWithFaults) {
            return List.of();
        }
        int left = left(layer);
        // Wiping every executor overdraws the budget, which must not make every executor free to lie.
        List<SimNode> candidates = left > 0 ? ledger.world().nodes(layer) : left == 0 ? spentOn(layer) : List.of();
        return candidates.stream().filter(SimNode::isHonest).toList();
    }

    boolean affords(SimNode node) {
        return affordable(node.id().layer()).contains(node);
    }
}
