package granary.execution.index;

import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Terms;
import java.util.Locale;
import java.util.stream.Stream;

/** The operator's setting for whether an executor keeps the index of entries. */
public enum IndexMode {
    OFF,
    /** Index each block as it runs, and get from other indexers, or from a replay, those that did not run here. */
    KEEP;

    public static IndexMode parse(String word) {
        return Stream.of(values())
                .filter(choice -> choice.toString().equals(word))
                .findFirst()
                .orElseThrow(() -> new MalformedException("write off or keep, not '" + word + "'"));
    }

    /**
     * Every executor of the smallest network keeps the index, so that one can be spared. In a larger network f + 1
     * executors keep it, spread evenly. In a network that prunes, the archivers do.
     */
    public static IndexMode suggestedFor(NodeId node, Terms terms) {
        Pruning pruning = terms.pruning();
        boolean keeps =
                pruning.prunes() ? pruning.keepsAll(node) : terms.execution().faults() <= 1 || node.index() % 3 == 0;
        return node.layer() == Layer.EXECUTION && keeps ? KEEP : OFF;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
