package granary.storage.repair;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.request.OpenRequest;
import granary.protocol.request.Priority;
import granary.protocol.request.Request;
import granary.protocol.request.RequestPolicy;
import granary.protocol.request.Requester;
import granary.protocol.verify.BatchVerifier;
import granary.protocol.verify.Fault;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Copies a newcomer's pieces from the node whose seat it takes, which costs a twentieth as much as rebuilding them. Each
 * piece is checked against its batch's root. Whatever that node does not give promptly is left to be rebuilt.
 */
final class PieceCopier {
    /** A piece that has not come after this long is rebuilt. */
    private static final long TIMEOUT_MILLIS = 1000;
    /** On a crowded machine a piece is awaited this many times as long, since rebuilding would crowd it twenty times as much. */
    private static final int TIMEOUTS_WHEN_CROWDED = 5;
    /** After a silence or a false piece, nothing is copied for this long. */
    private static final long REST_MILLIS = 20_000;

    private final Host host;
    private final Requester requester;
    private final Map<Hash, Copy> copies = new LinkedHashMap<>();
    private NodeIdentity identity;
    private long restUntilMillis = Long.MIN_VALUE;

    /** A newcomer's links open as each node hears of its charter, so the predecessor's gets one timeout to do so. */
    private boolean mayAwaitLink = true;

    PieceCopier(NodeIdentity identity, Host host) {
        this.identity = identity;
        this.host = host;
        requester = new Requester(
                host, RequestPolicy.of(Priority.CATCHING_UP, TIMEOUT_MILLIS, TIMEOUT_MILLIS, TIMEOUT_MILLIS), 1);
    }

    void enter(NodeIdentity next) {
        identity = next;
        requester.enterEpoch(1);
    }

    /** Whether the predecessor can be asked now, and may have the batch. */
    boolean canCopy(BatchHeader header) {
        return (!identity.isSeated() || header.epochNumber() < identity.epoch().number())
                && host.clock().steadyMillis() >= restUntilMillis
                && (host.network().isConnected(predecessor())
                        || (mayAwaitLink
                                && !identity.isSeated()
                                && identity.epoch().has(identity.self())));
    }

    /** Calls back once, in a later event. The caller bounds how many copies it has open. */
    void copy(BatchHeader header, Consumer<Optional<Piece>> done) {
        var copy = new Copy(header, done);
        copies.put(header.id(), copy);
        copy.open.start();
    }

    void connected(Peer peer) {
        requester.connected(peer);
    }

    /** Returns false if no copy was waiting for this answer. */
    boolean receive(Peer sender, StorageMessage.PiecesAnswer any) {
        if (!(any instanceof StorageMessage.Pieces answer)) {
            return false;
        }
        Copy copy = copies.get(answer.batch());
        if (copy == null || !copy.open.answered(sender)) {
            return false;
        }
        BatchVerifier verifier = identity.verifier().batches();
        int index = verifier.code().pieceOf(identity.self().index(), answer.batch());
        Optional<Piece> offered =
                answer.pieces().stream().filter(piece -> piece.index() == index).findFirst();
        if (answer.busyMillis() > 0) {
            copy.open.busy(sender, answer.busyMillis());
        } else if (offered.isPresent()
                && !verifier.piece(copy.header, offered.get()).holds()) {
            copy.open.lied(sender, Fault.BAD_PIECE);
            giveUp();
        } else {
            copies.remove(answer.batch());
            copy.open.served(sender);
            copy.open.finish();
            copy.done.accept(offered);
        }
        return true;
    }

    void cancelAll() {
        copies.clear();
        requester.cancelAll();
    }

    private Peer predecessor() {
        return identity.isSeated() ? Guest.leaver(identity.self()) : identity.self();
    }

    private void giveUp() {
        if (!mayAwaitLink || host.network().isConnected(predecessor())) {
            restUntilMillis = host.clock().steadyMillis() + REST_MILLIS;
        }
        mayAwaitLink = false;
        List<Copy> open = List.copyOf(copies.values());
        cancelAll();
        open.forEach(copy -> copy.done.accept(Optional.empty()));
    }

    private final class Copy implements Request {
        private final BatchHeader header;
        private final Consumer<Optional<Piece>> done;
        private final OpenRequest open = requester.open(this);
        private int timeouts;

        Copy(BatchHeader header, Consumer<Optional<Piece>> done) {
            this.header = header;
            this.done = done;
        }

        @Override
        public List<Peer> candidates() {
            return List.of(predecessor());
        }

        @Override
        public long bytes() {
            return identity.verifier().batches().code().pieceLength(header);
        }

        @Override
        public void sendTo(List<Peer> peers) {
            host.network().sendToAll(peers, new StorageMessage.PieceRequest(header.id(), header.expiryMillis()));
        }

        @Override
        public void timedOut() {
            if (++timeouts >= TIMEOUTS_WHEN_CROWDED || !host.workers().isCrowded()) {
                giveUp();
            }
        }
    }
}
