package granary.storage;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Deferred;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.message.StorageMessage.Stored;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.verify.Fault;
import java.util.List;

/** Keeps the pieces that dispersers send. */
final class Holder {
    private static final int RECOVERY_WAIT_MILLIS = 1000;

    private final Identity identity;
    private final Host host;
    private final Admission admission;
    private final Standing standing;
    private final Shelf shelf;
    private final PieceCache cache;

    Holder(Identity identity, Host host, Admission admission, Standing standing, Shelf shelf, PieceCache cache) {
        this.identity = identity;
        this.host = host;
        this.admission = admission;
        this.standing = standing;
        this.shelf = shelf;
        this.cache = cache;
    }

    /** Signs only what is on disk: the signature is a promise to serve this piece after any crash. */
    void onPiece(NodeId sender, Store store) {
        BatchKey key = BatchKey.of(store.signedHeader().header());
        switch (admission.judge(sender, key, store)) {
            case Admission.Accept(Holding holding) -> keep(holding, () -> acknowledge(sender, key));
            case Admission.Repeat _ -> acknowledge(sender, key);
            case Admission.Defer(int waitMillis) -> {
                host.monitor().count("pieces_deferred", 1);
                host.network().send(sender, new Deferred(key.batch(), waitMillis));
            }
            case Admission.TooLate _ -> host.monitor().count("pieces_late", 1);
            case Admission.Reject(Fault fault) -> host.monitor().blame(sender, fault);
        }
    }

    private void keep(Holding holding, Runnable durable) {
        long startedMillis = host.clock().steadyMillis();
        cache.put(holding);
        forwardIfPlain(holding);
        shelf.put(holding, () -> {
            host.monitor().count("pieces_kept", 1);
            host.monitor().time("piece_sync", host.clock().steadyMillis() - startedMillis);
            durable.run();
        });
    }

    /**
     * Every executor would ask for a plain piece as soon as its batch is certified. Sending it now saves this node waking
     * for each of them, and them a round trip. It promises nothing, so it need not wait for the disk.
     */
    private void forwardIfPlain(Holding holding) {
        if (holding.pieces().getFirst().index() < identity.genesis().piecesNeeded()) {
            List<NodeId> executors = identity.genesis().execution().nodes().stream()
                    .filter(host.network()::hasRoom)
                    .toList();
            host.network().sendToAll(executors, new Pieces(holding.key().batch(), holding.pieces()));
        }
    }

    private void acknowledge(NodeId disperser, BatchKey key) {
        if (!standing.maySign()) {
            host.network().send(disperser, new Deferred(key.batch(), RECOVERY_WAIT_MILLIS));
        } else if (shelf.stateOf(key) == Shelf.State.HELD) {
            Signature promise = identity.sign(AvailabilityCertificate.held(key.batch()));
            host.network().send(disperser, new Stored(key.batch(), promise));
        }
    }
}
