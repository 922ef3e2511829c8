package granary.storage.repair;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.StripePieces;
import granary.protocol.message.StorageMessage.StripeRequest;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.request.OpenRequest;
import granary.protocol.request.Priority;
import granary.protocol.request.Request;
import granary.protocol.request.RequestPolicy;
import granary.protocol.request.Requester;
import granary.storage.pack.PieceSource.Unproven;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The last resort of a node whose pack has a piece that has lost its path. Its peers may have lost theirs too, so it asks what
 * their packs have in the same place. It decodes just enough of those pieces, and keeps the result only if it has the batch's root.
 *
 * <p>Nothing shows which piece spoilt a try, so nobody is blamed, and the next try draws its pieces anew. Each peer gives one piece,
 * and a try follows only that or a timeout, so no peer can hasten them.
 */
final class UnprovenFetcher {
    /** The shortest wait before more storage nodes are asked for unproven pieces, and another choice of them is decoded. */
    private static final long MIN_TIMEOUT_MILLIS = 1000;

    /** The longest such wait. */
    private static final long MAX_TIMEOUT_MILLIS = 4000;

    private final Host host;
    private final Requester requester;
    private final BatchCode code;
    private final Map<Hash, Fetch> byBatch = new HashMap<>();
    private final Map<Long, Fetch> byRequest = new HashMap<>();
    private NodeIdentity identity;

    UnprovenFetcher(NodeIdentity identity, Host host) {
        this.identity = identity;
        this.host = host;
        code = identity.verifier().batches().code();
        requester = new Requester(
                host,
                RequestPolicy.of(Priority.CATCHING_UP, MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS, MIN_TIMEOUT_MILLIS),
                identity.epoch().storage().size());
    }

    void enter(NodeIdentity next) {
        identity = next;
        requester.enterEpoch(next.epoch().storage().size());
    }

    void connected(Peer peer) {
        requester.connected(peer);
    }

    /** Goes on until it succeeds or is cancelled. The caller bounds how many fetches it has open. A second fetch replaces the first. */
    void fetch(BatchHeader header, Unproven own, Consumer<RebuiltPiece> done) {
        cancel(header.id());
        var fetch = new Fetch(header, own, done);
        byBatch.put(header.id(), fetch);
        byRequest.put(fetch.request.request(), fetch);
        fetch.open.start();
    }

    void cancel(Hash batch) {
        Fetch fetch = byBatch.remove(batch);
        if (fetch != null) {
            byRequest.remove(fetch.request.request());
            fetch.open.cancel();
        }
    }

    void cancelAll() {
        byBatch.clear();
        byRequest.clear();
        requester.cancelAll();
    }

    void receive(NodeId sender, StripePieces answer) {
        Fetch fetch = byRequest.get(answer.request());
        if (fetch != null && fetch.open.answered(sender)) {
            fetch.onAnswer(sender, answer);
        }
    }

    private final class Fetch implements Request {
        private final BatchHeader header;
        private final StripeRequest request;
        private final Consumer<RebuiltPiece> done;

        /** This node's piece, and one from each peer that has served. */
        private final List<Piece> pieces = new ArrayList<>();

        private final OpenRequest open = requester.open(this);
        private boolean trying;

        Fetch(BatchHeader header, Unproven own, Consumer<RebuiltPiece> done) {
            this.header = header;
            this.done = done;
            request = new StripeRequest(
                    host.random().nextLong(),
                    List.of(new PieceRequest(header.id(), header.expiryMillis())),
                    own.place());
            pieces.add(new Piece(code.pieceOf(identity.self().index(), header.id()), own.data(), MerklePath.EMPTY));
        }

        @Override
        public List<NodeId> candidates() {
            return Request.inTurn(
                    identity.others(Layer.STORAGE), identity.self().index());
        }

        @Override
        public int width(int timeouts) {
            return timeouts == 0
                    ? code.piecesNeeded() - 1
                    : identity.epoch().storage().size();
        }

        @Override
        public long bytes() {
            return header.length();
        }

        @Override
        public void sendTo(List<Peer> peers) {
            host.network().sendToAll(peers, request);
        }

        @Override
        public void timedOut() {
            tryAChoice();
        }

        void onAnswer(NodeId sender, StripePieces answer) {
            Piece piece = answer.pieces().get(0);
            if (answer.busyMillis() > 0) {
                open.busy(sender, answer.busyMillis());
            } else if (piece == null
                    || piece.index() != code.pieceOf(sender.index(), header.id())
                    || piece.data().length() != code.pieceLength(header)
                    || pieces.stream().anyMatch(known -> known.index() == piece.index())) {
                open.refused(sender);
            } else {
                pieces.add(piece);
                open.served(sender);
                tryAChoice();
            }
        }

        private void tryAChoice() {
            if (trying || pieces.size() < code.piecesNeeded()) {
                return;
            }
            trying = true;
            Collections.shuffle(pieces, host.random());
            List<Piece> chosen = pieces.stream()
                    .limit(code.piecesNeeded())
                    .sorted(Comparator.comparingInt(Piece::index))
                    .toList();
            NodeIdentity self = identity;
            List<Piece> all = List.copyOf(pieces);
            host.workers()
                    .runInBackground(
                            () -> RebuiltPiece.ifWellCoded(self, header, chosen)
                                    .or(() -> RebuiltPiece.ifAllAreThere(self, header, all)),
                            this::onTried);
        }

        private void onTried(Optional<RebuiltPiece> rebuilt) {
            trying = false;
            if (rebuilt.isPresent() && equals(byBatch.get(header.id()))) {
                open.finish();
                cancel(header.id());
                done.accept(rebuilt.get());
            }
        }
    }
}
