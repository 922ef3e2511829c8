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

    public List<NodeId> nodes(Genesis genesis) {
        return this == DISPERSER
                ? mostNeededFirst(genesis)
                : genesis.committee(layer).nodes();
    }

    /**
     * The dispersers in use, and then the other storage nodes. Clients turn to none of those, and the plain pieces fall to
     * all holders alike, so the failure of one hurts as much as that of another.
     */
    private static List<NodeId> mostNeededFirst(Genesis genesis) {
        return Stream.concat(genesis.dispersers().stream(), genesis.storage().nodes().stream())
                .distinct()
                .toList();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
