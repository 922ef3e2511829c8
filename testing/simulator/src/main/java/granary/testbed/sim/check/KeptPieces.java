package granary.testbed.sim.check;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Writes;
import granary.testbed.sim.Observer;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.Violation;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An honest storage node signs only for a piece that it has synced, and keeps it unless the batch can never be ordered.
 * So every ordered batch can be rebuilt from honest disks at every moment, even were all power lost.
 */
final class KeptPieces implements Observer {
    private final SimWorld world;
    private final DiskSearch disks;
    private final DispersedBatches batches;
    private final OrderedCertificates ordered;
    private final OneChain chain;
    private final PackedHistory packs;
    private final Map<SimNode, HeldPieces> shelves = new HashMap<>();

    /** The batches that a node ever signed for, and the keys under which its present disk was seen to hold pieces. */
    private record HeldPieces(Set<Hash> promised, Map<Hash, byte[]> keys) {}

    KeptPieces(
            SimWorld world,
            DiskSearch disks,
            DispersedBatches batches,
            OrderedCertificates ordered,
            OneChain chain,
            PackedHistory packs) {
        this.packs = packs;
        this.world = world;
        this.disks = disks;
        this.batches = batches;
        this.ordered = ordered;
        this.chain = chain;
    }

    @Override
    public void sent(SimProcess from, Collection<? extends Peer> to, Message message) {
        if (message instanceof StorageMessage.Acknowledged(Acknowledgement acknowledgement, var _)
                && from instanceof SimNode node
                && node.isHonest()) {
            acknowledgement.ids().forEach(batch -> checkPromise(node, batch));
        }
    }

    @Override
    public void madeDurable(SimNode node, Writes writes) {
        if (node.isIn(Layer.STORAGE)
                && node.isHonest()
                && !writes.changes().stream().allMatch(Writes.Put.class::isInstance)) {
            Map<Hash, byte[]> keys = heldPiecesOf(node).keys();
            List<Hash> deleted = keys.keySet().stream()
                    .filter(batch -> !node.disk().hasDurableKey(Objects.requireNonNull(keys.get(batch))))
                    .toList();
            for (Hash batch : deleted) {
                keys.remove(batch);
                Violation.unless(
                        !matters(batch) || holds(node, batch) || hasPacked(node, batch),
                        () -> node + " deleted its piece of " + batches.header(batch));
            }
        }
    }

    @Override
    public void diskReplaced(SimNode node) {
        if (node.isIn(Layer.STORAGE)) {
            heldPiecesOf(node).keys().clear();
            checkAllRecoverable();
        }
    }

    void onFinal(Block block) {
        block.batches().forEach(batch -> checkRecoverable(batch.id()));
    }

    void checkAllRecoverable() {
        ordered.batchesThrough(Long.MAX_VALUE).forEach(this::checkRecoverable);
    }

    /** The pieces that the node signed for and lacks, of batches that are ordered or may yet be. */
    List<Hash> brokenPromises(SimNode node) {
        return heldPiecesOf(node).promised().stream()
                .filter(batch -> matters(batch) && !holds(node, batch))
                .toList();
    }

    /** Whether the node has synced its piece or, for a wrongly coded batch, any pieces that stand in for it. */
    boolean holds(SimNode node, Hash batch) {
        return (hasPacked(node, batch) && packs.isSound(node, ordered.heightOf(batch))) || isInDatabase(node, batch);
    }

    private boolean hasPacked(SimNode node, Hash batch) {
        return !node.disk().files().durable().isEmpty()
                && ordered.has(batch)
                && packs.holds(node, batches.header(batch), ordered.heightOf(batch), !batches.isWronglyCoded(batch));
    }

    private boolean isInDatabase(SimNode node, Hash batch) {
        Map<Hash, byte[]> keys = heldPiecesOf(node).keys();
        byte[] known = keys.get(batch);
        if (known != null) {
            return node.disk().durableValue(known) != null;
        }
        byte[] key = find(node, batch);
        if (key == null && ordered.has(batch) && batches.isWronglyCoded(batch)) {
            key = disks.findSyncedWithAny(node, batch.encode(), batches.sentPieces(batch));
        }
        if (key != null) {
            keys.put(batch, key);
        }
        return key != null;
    }

    private byte @Nullable [] find(SimNode node, Hash batch) {
        Piece piece = batches.pieceFor(node.id(), batch);
        return piece == null ? null : disks.findSynced(node, batch.encode(), piece.encode());
    }

    private void checkPromise(SimNode node, Hash batch) {
        heldPiecesOf(node).promised().add(batch);
        Violation.unless(
                holds(node, batch) || !matters(batch) || node.disk().hasRot(),
                () -> node + " signed for a piece that it has not synced, of " + batches.header(batch));
    }

    private void checkRecoverable(Hash batch) {
        int needed = world.genesis().piecesNeeded();
        long found = Stream.concat(world.nodes(Layer.STORAGE).stream(), leavers())
                .filter(node -> node.isHonest() && holds(node, batch))
                .map(SimNode::id)
                .distinct()
                .limit(needed)
                .count();
        Violation.unless(
                found == needed,
                () -> "honest disks hold only " + found + " pieces of ordered " + batches.header(batch));
    }

    /** The operator of a leaver that says that it has retired may delete its data at any moment. */
    private Stream<SimNode> leavers() {
        Epoch epoch = world.epoch();
        return epoch.seatsLeft().stream()
                .filter(seat -> seat.layer() == Layer.STORAGE)
                .map(seat -> world.holderOf(epoch.predecessors().seat(seat).key()))
                .filter(node -> node.role() != Role.RETIRED);
    }

    private boolean matters(Hash batch) {
        return ordered.has(batch)
                || batches.header(batch).expiryMillis() > chain.tip().timeMillis();
    }

    private HeldPieces heldPiecesOf(SimNode node) {
        return shelves.computeIfAbsent(node, _ -> new HeldPieces(new LinkedHashSet<>(), new LinkedHashMap<>()));
    }
}
