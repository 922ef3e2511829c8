package granary.protocol.charter;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.Terms;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** Signatures on one {@link Ready}, by the seats of the new charter. They travel beside an opening block, and are not kept. */
public record ReadySignatures(CommitteeSignatures ordering, CommitteeSignatures storage, CommitteeSignatures execution)
        implements Encodable {
    public static final ReadySignatures NONE = of(Map.of());

    public static ReadySignatures of(Map<NodeId, Signature> bySeat) {
        Function<Layer, CommitteeSignatures> ofLayer = layer -> {
            var byIndex = new TreeMap<Integer, Signature>();
            bySeat.forEach((node, signature) -> {
                if (node.layer() == layer) {
                    byIndex.put(node.index(), signature);
                }
            });
            return CommitteeSignatures.of(byIndex);
        };
        return new ReadySignatures(
                ofLayer.apply(Layer.ORDERING), ofLayer.apply(Layer.STORAGE), ofLayer.apply(Layer.EXECUTION));
    }

    public static ReadySignatures read(LayoutReader in) {
        return new ReadySignatures(
                CommitteeSignatures.read(in), CommitteeSignatures.read(in), CommitteeSignatures.read(in));
    }

    /** The nodes of which the terms ask something new: the newcomers and the new archivers, or all if the version rises. */
    public static List<NodeId> indispensable(Terms present, Terms next) {
        List<NodeId> newcomers = next.newcomersSince(present);
        Pruning before = present.pruning();
        Pruning after = next.pruning();
        return next.seated().stream()
                .filter(node -> next.version() != present.version()
                        || newcomers.contains(node)
                        || (node.layer() == Layer.EXECUTION && after.keepsAll(node) && !before.keepsAll(node)))
                .toList();
    }

    public CommitteeSignatures in(Layer layer) {
        return switch (layer) {
            case ORDERING -> ordering;
            case STORAGE -> storage;
            case EXECUTION -> execution;
        };
    }

    public boolean has(NodeId node) {
        return in(node.layer()).has(node.index());
    }

    /** Whether the signers include n − f of each new committee, and every indispensable node. No signature is checked. */
    public boolean suffice(Terms present, Terms next) {
        return next.committees().stream()
                        .allMatch(committee -> in(committee.layer()).count() >= committee.liveQuorum())
                && indispensable(present, next).stream().allMatch(this::has);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(ordering).put(storage).put(execution);
    }
}
