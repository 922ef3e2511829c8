package granary.storage.repair;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.SignedHeader;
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
import granary.protocol.verify.Fault;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Rebuilds this node's pieces of many batches from one answer of each of twenty peers. A day has millions of batches, and asking
 * for each alone takes forty messages.
 *
 * <p>A rebuilt piece is checked against its batch's root, so the pieces that it was made from need no check. Only if that fails
 * are their paths checked, which shows who lied. The fetcher gives up on a batch that it cannot soon get, since nobody has
 * verified its certificate.
 */
final class StripeFetcher {
    /** The shortest wait for the pieces of many batches before more storage nodes are asked. */
    private static final long MIN_TIMEOUT_MILLIS = 200;

    /** The longest wait for the pieces of many batches before more storage nodes are asked. */
    private static final long MAX_TIMEOUT_MILLIS = 4000;

    /** After so many timeouts, the batches that are left are fetched singly. Every storage node has been asked by then. */
    private static final int MAX_TIMEOUTS = 4;

    /** For how long a storage node that sent a false piece is not asked for many at once. */
    private static final long SHUN_MILLIS = 60_000;

    /** What one task made of the answers: the pieces by their places, and who sent a false one. */
    private record Attempt(Map<Integer, RebuiltPiece> rebuilt, List<NodeId> liars) {}

    private final Host host;
    private final Requester requester;
    private final BatchCode code;
    private final Map<Long, Fetch> fetches = new HashMap<>();
    private NodeIdentity identity;
    private long nextNumber;

    StripeFetcher(NodeIdentity identity, Host host) {
        this.identity = identity;
        this.host = host;
        code = identity.verifier().batches().code();
        requester = new Requester(
                host,
                new RequestPolicy(
                        Priority.CATCHING_UP,
                        MIN_TIMEOUT_MILLIS,
                        MAX_TIMEOUT_MILLIS,
                        4 * MIN_TIMEOUT_MILLIS,
                        MAX_TIMEOUT_MILLIS,
                        Integer.MAX_VALUE,
                        SHUN_MILLIS),
                identity.epoch().storage().size());
    }

    void enter(NodeIdentity next) {
        identity = next;
        requester.enterEpoch(next.epoch().storage().size());
    }

    void connected(Peer peer) {
        requester.connected(peer);
    }

    /** Calls back once, with the pieces that it has rebuilt, by their batches' places in the list. */
    void fetch(List<SignedHeader> batches, Consumer<Map<Integer, RebuiltPiece>> done) {
        // An answer to an earlier incarnation must not be taken for a false one.
        nextNumber = fetches.isEmpty() ? host.random().nextLong() : nextNumber + 1;
        var fetch = new Fetch(nextNumber, batches, done);
        fetches.put(nextNumber, fetch);
        fetch.open.start();
    }

    void cancelAll() {
        fetches.clear();
        requester.cancelAll();
    }

    void receive(NodeId sender, StripePieces answer) {
        Fetch fetch = fetches.get(answer.request());
        if (fetch != null && fetch.open.answered(sender)) {
            fetch.onAnswer(sender, answer);
        }
    }

    /** Runs as a task. The answers hold each sender's pieces by their batches' places. */
    private Attempt rebuild(
            NodeIdentity self,
            List<SignedHeader> batches,
            List<Integer> places,
            Map<NodeId, Map<Integer, Piece>> answers) {
        var rebuilt = new TreeMap<Integer, RebuiltPiece>();
        for (int place : places) {
            SignedHeader signed = batches.get(place);
            List<Piece> pieces = answers.values().stream()
                    .map(answer -> answer.get(place))
                    .filter(Objects::nonNull)
                    .sorted(Comparator.comparingInt(Piece::index))
                    .limit(code.piecesNeeded())
                    .toList();
            Optional<RebuiltPiece> own = RebuiltPiece.ifWellCoded(self, signed.header(), pieces);
            List<NodeId> liars = own.isPresent() ? List.of() : liarsAmong(answers, batches);
            if (!liars.isEmpty()) {
                return new Attempt(rebuilt, liars);
            }
            rebuilt.put(place, own.orElseGet(() -> RebuiltPiece.from(self, signed, pieces)));
        }
        return new Attempt(rebuilt, List.of());
    }

    private List<NodeId> liarsAmong(Map<NodeId, Map<Integer, Piece>> answers, List<SignedHeader> batches) {
        return answers.entrySet().stream()
                .filter(answer -> !answer.getValue().entrySet().stream()
                        .allMatch(
                                sent -> code.belongs(batches.get(sent.getKey()).header(), sent.getValue())))
                .map(Map.Entry::getKey)
                .toList();
    }

    private final class Fetch implements Request {
        private final List<SignedHeader> batches;
        private final StripeRequest request;
        private final Consumer<Map<Integer, RebuiltPiece>> done;
        private final SortedMap<NodeId, Map<Integer, Piece>> answers = new TreeMap<>();
        private final Map<Integer, RebuiltPiece> rebuilt = new TreeMap<>();

        /** How many of the answers have a piece of each batch. */
        private final int[] counts;

        private final OpenRequest open = requester.open(this);
        private int timeoutsPassed;
        private boolean rebuilding;

        Fetch(long number, List<SignedHeader> batches, Consumer<Map<Integer, RebuiltPiece>> done) {
            this.batches = batches;
            this.done = done;
            counts = new int[batches.size()];
            request = new StripeRequest(
                    number,
                    batches.stream()
                            .map(SignedHeader::header)
                            .map(header -> new PieceRequest(header.id(), header.expiryMillis()))
                            .toList());
        }

        @Override
        public List<NodeId> candidates() {
            List<NodeId> others = identity.others(Layer.STORAGE);
            return Request.inTurn(others, Math.floorMod(request.request(), others.size()) * code.piecesNeeded());
        }

        @Override
        public int width(int timeouts) {
            int lacking = Math.max(
                    0,
                    code.piecesNeeded()
                            - left().map(place -> counts[place]).min().orElse(0));
            return timeouts == 0 || lacking == 0
                    ? lacking
                    : timeouts == 1
                            ? 2 * lacking + 2
                            : identity.epoch().storage().size();
        }

        @Override
        public long bytes() {
            return batches.stream()
                    .mapToLong(signed -> signed.header().length())
                    .sum();
        }

        @Override
        public void sendTo(List<Peer> peers) {
            host.network().sendToAll(peers, request);
        }

        @Override
        public void timedOut() {
            if (!rebuilding && ++timeoutsPassed >= MAX_TIMEOUTS) {
                open.cancel();
                end();
            }
        }

        void onAnswer(NodeId sender, StripePieces answer) {
            if (answer.busyMillis() > 0) {
                open.busy(sender, answer.busyMillis());
            } else if (!answer.pieces().entrySet().stream()
                    .allMatch(sent -> mayBeOwn(sender, sent.getKey(), sent.getValue()))) {
                open.lied(sender, Fault.BAD_PIECE);
            } else {
                answers.computeIfAbsent(sender, _ -> Map.of()).keySet().forEach(place -> counts[place]--);
                answers.put(sender, answer.pieces());
                answer.pieces().keySet().forEach(place -> counts[place]++);
                if (answer.pieces().size() == batches.size()) {
                    open.served(sender);
                } else {
                    open.refused(sender);
                }
                rebuildMore();
            }
        }

        private boolean mayBeOwn(NodeId sender, int place, Piece piece) {
            return place < batches.size()
                    && piece.index()
                            == code.pieceOf(
                                    sender.index(), request.batches().get(place).batch())
                    && piece.data().length()
                            == code.pieceLength(batches.get(place).header());
        }

        private IntStream left() {
            return IntStream.range(0, batches.size()).filter(place -> !rebuilt.containsKey(place));
        }

        private void rebuildMore() {
            List<Integer> places = rebuilding
                    ? List.of()
                    : left().filter(place -> counts[place] >= code.piecesNeeded())
                            .boxed()
                            .toList();
            if (!places.isEmpty()) {
                rebuilding = true;
                NodeIdentity self = identity;
                var given = new TreeMap<>(answers);
                host.workers().runInBackground(() -> rebuild(self, batches, places, given), this::onAttempt);
            }
        }

        private void onAttempt(Attempt attempt) {
            rebuilding = false;
            if (!equals(fetches.get(request.request()))) {
                return;
            }
            rebuilt.putAll(attempt.rebuilt());
            for (NodeId liar : attempt.liars()) {
                Objects.requireNonNull(answers.remove(liar)).keySet().forEach(place -> counts[place]--);
                open.lied(liar, Fault.BAD_PIECE);
            }
            if (rebuilt.size() == batches.size()) {
                open.finish();
                end();
            } else {
                rebuildMore();
            }
        }

        private void end() {
            fetches.remove(request.request());
            done.accept(rebuilt);
        }
    }
}
