package granary.protocol.genesis;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Identifies a node by its layer and its index in that layer's committee. */
public record NodeId(Layer layer, int index) implements Peer, Principal, Comparable<NodeId> {
    private static final Comparator<NodeId> ORDER =
            Comparator.comparing(NodeId::layer).thenComparingInt(NodeId::index);

    public static NodeId ordering(int index) {
        return new NodeId(Layer.ORDERING, index);
    }

    public static NodeId storage(int index) {
        return new NodeId(Layer.STORAGE, index);
    }

    public static NodeId execution(int index) {
        return new NodeId(Layer.EXECUTION, index);
    }

    /** Undoes {@link #toString}. */
    public static NodeId parse(String text) {
        for (Layer layer : Layer.values()) {
            if (text.matches(layer + ":\\d{1,5}")) {
                return new NodeId(layer, Integer.parseInt(text.substring(text.indexOf(':') + 1)));
            }
        }
        throw new MalformedException("'" + text + "' is not a node; write ordering:N, storage:N or execution:N");
    }

    @Override
    public Principal principal() {
        return this;
    }

    @Override
    public Peer asPeer() {
        return this;
    }

    @Override
    public void write(LayoutWriter out) {
        int kind = switch (layer) {
            case ORDERING -> 1;
            case STORAGE -> 2;
            case EXECUTION -> 3;
        };
        out.u8(kind).u16(index);
    }

    @Override
    public int compareTo(NodeId other) {
        return ORDER.compare(this, other);
    }

    @Override
    public int hashCode() {
        // An enum's own hash differs from run to run, which would make the simulator nondeterministic.
        return 31 * index + layer.name().hashCode();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof NodeId that && layer == that.layer && index == that.index;
    }

    @Override
    public String toString() {
        return layer + ":" + index;
    }
}
