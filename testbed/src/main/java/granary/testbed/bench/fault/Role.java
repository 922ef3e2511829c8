package granary.testbed.bench.fault;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.Locale;

/** A way of numbering nodes in a fault's target. */
public enum Role {
    ORDERING(Layer.ORDERING),
    STORAGE(Layer.STORAGE),
    /** The storage nodes again, in the order in which clients prefer them. */
    DISPERSER(Layer.STORAGE),
    EXECUTION(Layer.EXECUTION);

    private final Layer layer;

    Role(Layer layer) {
        this.layer = layer;
    }

    public Layer layer() {
        return layer;
    }

    List<NodeId> nodes(Genesis genesis) {
        return this == DISPERSER
                ? genesis.disperserRanking()
                : genesis.committee(layer).nodes();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
