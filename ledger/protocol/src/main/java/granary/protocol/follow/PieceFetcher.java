package granary.protocol.follow;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Fetches just enough pieces of a certified batch from the storage nodes to decode it. It never gives up, because the
 * availability certificate guarantees that they exist.
 *
 * <p>It asks as many signers as it needs pieces, and each refusal or bad piece brings one more request at once. A node
 * that has failed to serve is suspect, and is not counted on until it serves again. After a timeout the fetcher asks
 * more nodes than it lacks pieces, and in the end it asks them all.
 *
 * <p>The timeout follows the median storage node's response time, which faulty nodes cannot make slow. When most of
 * them answer late, or have not answered yet, it is the reader's own link that is full, and asking more of them would
 * only fill it further.
 *
 * <p>For a batch of an earlier epoch, whatever is asked of a seat is also asked of its leaver, while that is linked. The
 * two have the same piece, so they count as one, and the fetcher never waits for the leaver.
 */
public final class PieceFetcher {
    /** The shortest wait for a piece before another storage node is asked. */
    private static final long MIN_TIMEOUT_MILLIS = 60;
    /** The longest wait for a piece before another storage node is asked. */
    private static final long MAX_TIMEOUT_MILLIS = 2000;

    /**
     * An audit's longest wait for a piece, while most storage nodes' answers are that late. A member's link may need
     * this long for the pieces that have been asked for.
     */
    private static final long PATIENT_TIMEOUT_MILLIS = 60_000;

    /** About how often a suspect node is asked in addition to the others, to see whether it serves again. */
    private static final long RETRY_MILLIS = 2000;

    private final Verifier verifier;
    private final Host host;
    private final BatchCode code;
    private final Committee storage;
    private final long maxTimeoutMillis;
    private final Map<Hash, Fetch> fetches = new LinkedHashMap<>();
    private final BitSet suspected = new BitSet();
    private final long[] retryMillis;

    /** How long each node's latest answer took. */
    private final long[] answerMillis;

    /** How many open fetches await each node, and since when it has given none of them an answer. */
    private final int[] awaitedBy;

    private final long[] silentSinceMillis;

    private long epoch;

    public PieceFetcher(Verifier verifier, Host host) {
        this(verifier, host, MAX_TIMEOUT_MILLIS);
    }

    private PieceFetcher(Verifier verifier, Host host, long maxTimeoutMillis) {
        this.maxTimeoutMillis = maxTimeoutMillis;
        this.verifier = verifier;
        this.host = host;
        code = verifier.batches().code();
        storage = verifier.epoch().storage();
        epoch = verifier.epoch().number();
        retryMillis = new long[storage.size()];
        answerMillis = new long[storage.size()];
        awaitedBy = new int[storage.size()];
        silentSinceMillis = new long[storage.size()];
    }

    /** Returns a fetcher whose timeout follows the median much further. Its owner must report to {@link #connected}. */
    public static PieceFetcher patient(Verifier verifier, Host host) {
        return new PieceFetcher(verifier, host, PATIENT_TIMEOUT_MILLIS);
    }

    /** Open fetches go on. A seat that has changed hands is suspect only until it serves. */
    public void enter(Verifier next) {
        epoch = next.epoch().number();
    }

    /** Repeats the requests that were lost with the link. */
    public void connected(NodeId node) {
        for (Fetch fetch : fetches.values()) {
            if (node.layer() == Layer.STORAGE && fetch.awaited.get(node.index())) {
                fetch.ask(List.of(node));
            }
        }
    }

    /** The caller has checked the certificate, and bounds how many fetches it has open. A second fetch replaces the first. */
    public void fetch(CertifiedBatch certified, Consumer<List<Verified<Piece>>> done) {
        fetch(certified, Collections.emptySortedMap(), done);
    }

    /**
     * Fetches likewise, starting with unchecked pieces that holders have already sent. If those are enough, it calls
     * back at once, and leaves the rest unchecked.
     */
    public void fetch(CertifiedBatch certified, SortedMap<NodeId, Piece> atHand, Consumer<List<Verified<Piece>>> done) {
        var fetch = new Fetch(certified, done);
        cancel(fetch.batch);
        atHand.forEach((holder, piece) -> {
            if (fetch.lacking() > 0) {
                fetch.onOffer(holder, List.of(piece));
            }
        });
        if (fetch.lacking() == 0) {
            fetch.finish();
            return;
        }
        fetches.put(fetch.batch, fetch);
        fetch.lineUp();
        fetch.askMore(fetch.lacking());
        fetch.retryOneSuspect();
        fetch.awaitAnswers(host.clock().steadyMillis(), MIN_TIMEOUT_MILLIS);
    }

    public void cancel(Hash batch) {
        Fetch fetch = fetches.remove(batch);
        if (fetch != null) {
            fetch.timeout.cancel();
            fetch.awaited.stream().forEach(node -> awaitedBy[node]--);
        }
    }

    /** Whether an open fetch is waiting for this answer. */
    public boolean awaits(Peer sender, Pieces answer) {
        Fetch fetch = fetches.get(answer.batch());
        return fetch != null
                && (sender instanceof NodeId node
                        ? node.layer() == Layer.STORAGE && fetch.awaited.get(node.index())
                        : fetch.leavers.contains(sender));
    }

    public void receive(Peer sender, Pieces answer) {
        if (!awaits(sender, answer)) {
            return;
        }
        Fetch fetch = Objects.requireNonNull(fetches.get(answer.batch()));
        if (sender instanceof NodeId holder) {
            fetch.onAnswer(holder, answer.pieces());
        } else if (sender instanceof Guest leaver) {
            fetch.onAnswer(leaver, answer.pieces());
        }
    }

    private long timeoutMillis(long atLeastMillis) {
        long nowMillis = host.clock().steadyMillis();
        var sorted = new long[answerMillis.length];
        Arrays.setAll(
                sorted,
                node -> Math.max(answerMillis[node], awaitedBy[node] == 0 ? 0 : nowMillis - silentSinceMillis[node]));
        Arrays.sort(sorted);
        return Math.clamp(3 * sorted[sorted.length / 2], atLeastMillis, maxTimeoutMillis);
    }

    private void suspect(int node) {
        suspected.set(node);
        retryMillis[node] = host.clock().steadyMillis() + RETRY_MILLIS;
    }

    private final class Fetch {
        private final CertifiedBatch certified;
        private final Hash batch;
        private final Consumer<List<Verified<Piece>>> done;
        private final long[] askedMillis = new long[storage.size()];
        private final SortedMap<Integer, Verified<Piece>> pieces = new TreeMap<>();
        private final BitSet signers = new BitSet();
        private final BitSet awaited = new BitSet();

        /** The awaited nodes that were not suspect when they were asked. Another fetch may have caught them since. */
        private final BitSet countedOn = new BitSet();

        /** The leavers that have been asked, each of which may answer once. */
        private final Set<Peer> leavers = new HashSet<>();

        private final BitSet overdue = new BitSet();
        private final BitSet served = new BitSet();
        private final Deque<NodeId> unasked = new ArrayDeque<>();
        private Clock.Timer timeout = Clock.Timer.NONE;
        private boolean firstRound = true;

        Fetch(CertifiedBatch certified, Consumer<List<Verified<Piece>>> done) {
            this.certified = certified;
            this.batch = certified.id();
            this.done = done;
            certified.holders().forEach(signers::set);
        }

        int lacking() {
            return code.piecesNeeded() - pieces.size();
        }

        /** Ranks the nodes to ask. In a tie low piece numbers come first, because data pieces need no decoding. */
        void lineUp() {
            var byRank = new TreeMap<Integer, NodeId>();
            for (NodeId node : storage.nodes()) {
                if (!served.get(node.index())) {
                    int suspect = (host.network().isConnected(node) ? 0 : 4)
                            + (signers.get(node.index()) ? 0 : 2)
                            + (suspected.get(node.index()) ? 1 : 0);
                    byRank.put(suspect * storage.size() + code.pieceOf(node.index(), batch), node);
                }
            }
            unasked.addAll(byRank.values());
        }

        /**
         * Suspect nodes are asked when their turn comes, but do not count towards the number. The fetch therefore never
         * waits for them alone.
         */
        void askMore(int count) {
            var chosen = new ArrayList<NodeId>();
            for (int counted = 0; counted < count && !unasked.isEmpty(); ) {
                NodeId node = unasked.remove();
                chosen.add(node);
                if (!suspected.get(node.index())) {
                    countedOn.set(node.index());
                    counted++;
                }
            }
            ask(chosen);
        }

        void retryOneSuspect() {
            long nowMillis = host.clock().steadyMillis();
            unasked.stream()
                    .filter(node -> suspected.get(node.index())
                            && signers.get(node.index())
                            && retryMillis[node.index()] <= nowMillis)
                    .findFirst()
                    .ifPresent(node -> {
                        unasked.remove(node);
                        suspect(node.index());
                        ask(List.of(node));
                    });
        }

        private void ask(List<NodeId> nodes) {
            var asked = new ArrayList<Peer>(nodes);
            for (NodeId node : nodes) {
                if (certified.header().epochNumber() < epoch && host.network().isConnected(Guest.leaver(node))) {
                    asked.add(Guest.leaver(node));
                    leavers.add(Guest.leaver(node));
                }
                if (!awaited.get(node.index())) {
                    awaited.set(node.index());
                    askedMillis[node.index()] = host.clock().steadyMillis();
                    if (awaitedBy[node.index()]++ == 0) {
                        silentSinceMillis[node.index()] = askedMillis[node.index()];
                    }
                }
            }
            host.network()
                    .sendToAll(asked, new PieceRequest(batch, certified.header().expiryMillis()));
        }

        /** The timeout is computed again when it fires, because answers to other fetches may have lengthened it. */
        void awaitAnswers(long sinceMillis, long atLeastMillis) {
            long nowMillis = host.clock().steadyMillis();
            // Once all have answered or refused, no copy can be on its way, so there is nothing to be patient for.
            long timeoutMillis =
                    Math.min(timeoutMillis(atLeastMillis), awaited.isEmpty() ? MAX_TIMEOUT_MILLIS : maxTimeoutMillis);
            long leftMillis = sinceMillis + timeoutMillis - nowMillis;
            if (leftMillis > 0) {
                timeout = host.clock()
                        .after(
                                Math.min(leftMillis, MAX_TIMEOUT_MILLIS),
                                () -> awaitAnswers(sinceMillis, atLeastMillis));
                return;
            }
            overdue.or(awaited);
            if (unasked.isEmpty()) {
                lineUp();
            }
            askMore(firstRound ? 2 * lacking() + 2 : storage.size());
            firstRound = false;
            awaitAnswers(nowMillis, Math.min(2 * timeoutMillis, MAX_TIMEOUT_MILLIS));
        }

        void onAnswer(NodeId sender, List<Piece> offered) {
            awaited.clear(sender.index());
            awaitedBy[sender.index()]--;
            silentSinceMillis[sender.index()] = host.clock().steadyMillis();
            boolean wasCountedOn = countedOn.get(sender.index());
            countedOn.clear(sender.index());
            answerMillis[sender.index()] = host.clock().steadyMillis() - askedMillis[sender.index()];
            int before = pieces.size();
            onOffer(sender, offered);
            if (served.get(sender.index())) {
                suspected.clear(sender.index());
            }
            if (lacking() == 0) {
                finish();
            } else if (pieces.size() == before && wasCountedOn) {
                askMore(1);
            }
        }

        void onAnswer(Guest leaver, List<Piece> offered) {
            leavers.remove(leaver);
            if (take(leaver, leaver.seat(), offered)) {
                served.set(leaver.seat().index());
            }
            if (lacking() == 0) {
                finish();
            }
        }

        void onOffer(NodeId sender, List<Piece> offered) {
            if (take(sender, sender, offered)) {
                served.set(sender.index());
            } else if (signers.get(sender.index()) || !offered.isEmpty()) {
                suspect(sender.index());
            }
        }

        /** Whether the sender gave that seat's piece, or enough others to finish with. */
        private boolean take(Peer sender, NodeId seat, List<Piece> offered) {
            for (Piece piece : offered.subList(0, Math.min(offered.size(), code.piecesNeeded()))) {
                switch (verifier.batches().piece(certified.header(), piece)) {
                    case Rejected<Piece>(Fault fault) -> {
                        host.monitor().blame(sender, fault);
                        return false;
                    }
                    case Verified<Piece> verified -> {
                        if (pieces.size() < code.piecesNeeded()) {
                            pieces.put(piece.index(), verified);
                        }
                    }
                }
            }
            if (offered.isEmpty() && signers.get(seat.index())) {
                host.monitor().count("pieces.refused", 1);
            }
            return pieces.size() == code.piecesNeeded()
                    || offered.stream().anyMatch(piece -> piece.index() == code.pieceOf(seat.index(), batch));
        }

        void finish() {
            cancel(batch);
            overdue.and(awaited);
            if (!overdue.isEmpty()) {
                overdue.stream().forEach(PieceFetcher.this::suspect);
                host.monitor().count("pieces.overdue", overdue.cardinality());
            }
            done.accept(List.copyOf(pieces.values()));
        }
    }
}
