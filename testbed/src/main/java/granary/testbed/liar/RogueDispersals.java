package granary.testbed.liar;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signatures;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Available;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.Stored;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Gets batches certified that the honest node inside knows nothing of, and heeds no quota in doing so. */
final class RogueDispersals {
    private static final long RESEND_MILLIS = 400;
    private static final long BACKDATE_MILLIS = 100;

    private record Open(
            SignedHeader signed,
            List<Piece> pieces,
            SortedMap<Integer, Signature> holders,
            Consumer<Available> certified) {}

    private final Scene scene;
    private final Map<Hash, Open> open = new HashMap<>();
    private long lastCutMillis;

    RogueDispersals(Scene scene) {
        this.scene = scene;
    }

    /** Offers the pieces this many times, and then forgets the batch. */
    void disperse(BatchCode.Coded coded, int length, int tries, Consumer<Available> certified) {
        lastCutMillis = Math.max(lastCutMillis + 1, scene.host().clock().wallMillis() - BACKDATE_MILLIS);
        long expiryMillis = lastCutMillis + scene.genesis().timing().batchLifetimeMillis();
        var header = new BatchHeader(scene.self().index(), length, coded.root(), lastCutMillis, expiryMillis);
        var signed = new SignedHeader(header, scene.identity().sign(SignedHeader.cut(header.id())));
        open.put(header.id(), new Open(signed, coded.pieces(), new TreeMap<>(), certified));
        offer(header.id(), tries);
    }

    /** Returns whether the message was a holder's signature for one of these batches. */
    boolean take(Peer sender, Message message) {
        if (!(message instanceof Stored(Hash batch, Signature signature) && sender instanceof NodeId holder)) {
            return false;
        }
        Open batchOpen = open.get(batch);
        if (batchOpen == null) {
            return false;
        }
        if (scene.identity()
                .verifier()
                .storage()
                .holder(batch, holder.index(), signature)
                .holds()) {
            batchOpen.holders().put(holder.index(), signature);
        }
        if (batchOpen.holders().size() == scene.genesis().storage().quorum()) {
            open.remove(batch);
            batchOpen
                    .certified()
                    .accept(new Available(
                            new AvailabilityCertificate(batchOpen.signed(), Signatures.of(batchOpen.holders()))));
        }
        return true;
    }

    void announce(Available available) {
        scene.send(scene.genesis().ordering().nodes(), available);
        scene.send(scene.genesis().execution().nodes(), available);
    }

    private void offer(Hash batch, int triesLeft) {
        Open batchOpen = open.get(batch);
        if (batchOpen == null || triesLeft == 0) {
            open.remove(batch);
            return;
        }
        BatchCode code = scene.identity().verifier().batches().code();
        for (NodeId holder : scene.genesis().storage().nodes()) {
            if (!batchOpen.holders().containsKey(holder.index())) {
                scene.send(
                        holder,
                        new Store(batchOpen.signed(), batchOpen.pieces().get(code.pieceOf(holder.index(), batch))));
            }
        }
        scene.host().clock().after(RESEND_MILLIS, () -> offer(batch, triesLeft - 1));
    }
}
