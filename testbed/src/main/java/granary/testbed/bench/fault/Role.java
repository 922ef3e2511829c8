package granary.testbed.bench.fault;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A way of numbering nodes in a fault's target. */
public enum Role {
    ORDERING(Layer.ORDERING),
    STORAGE(Layer.STORAGE),
    /** The storage nodes again, beginning with those whose failure hurts clients most. */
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
                ? mostNeededFirst(genesis)
                : genesis.committee(layer).nodes();
    }

    /** The storage nodes that clients use, and then those that clients would turn to, in that order. */
    private static List<NodeId> mostNeededFirst(Genesis genesis) {
        Stream<NodeId> inUse = genesis.disperserRanking().stream().limit(genesis.preferredDispersers());
        return Stream.concat(inUse, genesis.fallBackDispersers().stream()).toList();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
