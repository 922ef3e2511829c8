package granary.testbed.bench.fault;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.testbed.sim.cost.Hardware;
import java.util.List;
import java.util.Locale;

/** A way of numbering nodes in a fault's target. */
public enum TargetRole {
    ORDERING(Layer.ORDERING),
    STORAGE(Layer.STORAGE),
    /** The storage nodes again, beginning with those whose failure hurts clients most. */
    DISPERSER(Layer.STORAGE),
    EXECUTION(Layer.EXECUTION);

    private final Layer layer;

    TargetRole(Layer layer) {
        this.layer = layer;
    }

    public Layer layer() {
        return layer;
    }

    public List<NodeId> nodes(Genesis genesis) {
        return this == DISPERSER
                ? Hardware.dispersersFirst(genesis)
                : genesis.committee(layer).nodes();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
