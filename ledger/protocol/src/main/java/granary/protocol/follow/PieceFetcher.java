package granary.protocol.follow;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.port.Host;
import granary.protocol.request.OpenRequest;
import granary.protocol.request.Priority;
import granary.protocol.request.Request;
import granary.protocol.request.RequestPolicy;
import granary.protocol.request.Requester;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Fetches just enough pieces of a certified batch from the storage nodes to decode it. It never gives up, because the
 * availability certificate guarantees that they exist.
 *
 * <p>It asks as many signers as it needs pieces. After a timeout it asks more nodes than it lacks pieces, and in the
 * end it asks them all. The {@link Requester} chooses them.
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

    private final Verifier verifier;
    private final Host host;
    private final BatchCode code;
    private final Committee storage;
    private final Requester requester;
    private final Map<Hash, Fetch> fetches = new HashMap<>();
    private long epoch;

    /** Creates a fetcher for batches that a transfer or a person is waiting for. */
    public PieceFetcher(Verifier verifier, Host host) {
        this(verifier, host, Priority.LIVE, MAX_TIMEOUT_MILLIS);
    }

    private PieceFetcher(Verifier verifier, Host host, Priority priority, long maxTimeoutMillis) {
        this.verifier = verifier;
        this.host = host;
        code = verifier.batches().code();
        storage = verifier.epoch().storage();
        epoch = verifier.epoch().number();
        requester = new Requester(
                host,
                RequestPolicy.of(priority, MIN_TIMEOUT_MILLIS, maxTimeoutMillis, MAX_TIMEOUT_MILLIS),
                storage.size());
    }

    /** Returns a fetcher for repair or a replay, which keeps within the budget of the node's link. */
    public static PieceFetcher forRepair(Verifier verifier, Host host) {
        return new PieceFetcher(verifier, host, Priority.CATCHING_UP, MAX_TIMEOUT_MILLIS);
    }

    /** Returns such a fetcher whose timeout follows the median much further. Its owner must report to {@link #connected}. */
    public static PieceFetcher patient(Verifier verifier, Host host) {
        return new PieceFetcher(verifier, host, Priority.CATCHING_UP, PATIENT_TIMEOUT_MILLIS);
    }

    /** Open fetches go on. A seat that has changed hands is suspect only until it serves. */
    public void enter(Verifier next) {
        epoch = next.epoch().number();
        requester.enterEpoch(storage.size());
    }

    /** Repeats the requests that were lost with the link. */
    public void connected(Peer peer) {
        requester.connected(peer);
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
        if (fetch.lacking() > 0) {
            fetches.put(fetch.batch, fetch);
            fetch.open.start();
        }
    }

    public void cancel(Hash batch) {
        Fetch fetch = fetches.remove(batch);
        if (fetch != null) {
            fetch.open.cancel();
        }
    }

    public void cancelAll() {
        fetches.clear();
        requester.cancelAll();
    }

    /** Whether an open fetch is waiting for this answer. */
    public boolean awaits(Peer sender, Pieces answer) {
        Fetch fetch = fetches.get(answer.batch());
        return fetch != null && (fetch.open.awaits(sender) || fetch.leavers.contains(sender));
    }

    public void receive(Peer sender, Pieces answer) {
        Fetch fetch = fetches.get(answer.batch());
        if (fetch == null) {
            return;
        }
        if (sender instanceof Guest leaver && fetch.leavers.remove(leaver)) {
            fetch.onOffer(leaver, answer.pieces());
        } else if (sender instanceof NodeId holder && fetch.open.answered(holder)) {
            if (answer.busyMillis() > 0) {
                fetch.open.busy(holder, answer.busyMillis());
            } else {
                fetch.onOffer(holder, answer.pieces());
            }
        }
    }

    private final class Fetch implements Request {
        private final CertifiedBatch certified;
        private final Hash batch;
        private final Consumer<List<Verified<Piece>>> done;
        private final SortedMap<Integer, Verified<Piece>> pieces = new TreeMap<>();
        private final List<NodeId> signers = new ArrayList<>();
        private final List<NodeId> others = new ArrayList<>();
        /** The leavers that have been asked, each of which may answer once. */
        private final Set<Peer> leavers = new HashSet<>();

        private final OpenRequest open = requester.open(this);

        /** Low piece numbers come first, because data pieces need no decoding. */
        Fetch(CertifiedBatch certified, Consumer<List<Verified<Piece>>> done) {
            this.certified = certified;
            this.batch = certified.id();
            this.done = done;
            var signed = new BitSet();
            certified.holders().forEach(signed::set);
            storage.nodes().stream()
                    .sorted(Comparator.comparingInt(this::pieceOf))
                    .forEach(node -> (signed.get(node.index()) ? signers : others).add(node));
        }

        @Override
        public List<NodeId> candidates() {
            return signers;
        }

        @Override
        public List<NodeId> lastResorts() {
            return others;
        }

        @Override
        public int width(int timeouts) {
            return switch (timeouts) {
                case 0 -> lacking();
                case 1 -> 2 * lacking() + 2;
                default -> storage.size();
            };
        }

        @Override
        public long bytes() {
            return certified.header().length();
        }

        @Override
        public void sendTo(List<Peer> seats) {
            var asked = new ArrayList<>(seats);
            for (Peer peer : seats) {
                if (certified.header().epochNumber() < epoch
                        && peer instanceof NodeId seat
                        && host.network().isConnected(Guest.leaver(seat))) {
                    asked.add(Guest.leaver(seat));
                    leavers.add(Guest.leaver(seat));
                }
            }
            host.network()
                    .sendToAll(asked, new PieceRequest(batch, certified.header().expiryMillis()));
        }

        int lacking() {
            return code.piecesNeeded() - pieces.size();
        }

        void onOffer(NodeId holder, List<Piece> offered) {
            Optional<Fault> fault = take(offered);
            if (fault.isPresent()) {
                open.lied(holder, fault.get());
            } else if (lacking() == 0 || hasPieceOf(holder)) {
                open.served(holder);
            } else {
                if (signers.contains(holder)) {
                    host.monitor().count("pieces.refused", 1);
                }
                open.refused(holder);
            }
            finishIfComplete();
        }

        void onOffer(Guest leaver, List<Piece> offered) {
            Optional<Fault> fault = take(offered);
            if (fault.isPresent()) {
                host.monitor().blame(leaver, fault.get());
            } else if (hasPieceOf(leaver.seat())) {
                open.served(leaver.seat());
            }
            finishIfComplete();
        }

        /** Keeps the pieces up to the first false one, and returns what is wrong with that. */
        private Optional<Fault> take(List<Piece> offered) {
            for (Piece piece : offered.subList(0, Math.min(offered.size(), code.piecesNeeded()))) {
                switch (verifier.batches().piece(certified.header(), piece)) {
                    case Rejected<Piece>(Fault fault) -> {
                        return Optional.of(fault);
                    }
                    case Verified<Piece> verified -> {
                        if (lacking() > 0) {
                            pieces.put(piece.index(), verified);
                        }
                    }
                }
            }
            return Optional.empty();
        }

        private boolean hasPieceOf(NodeId seat) {
            return pieces.containsKey(pieceOf(seat));
        }

        private int pieceOf(NodeId seat) {
            return code.pieceOf(seat.index(), batch);
        }

        private void finishIfComplete() {
            if (lacking() == 0) {
                fetches.remove(batch);
                int overdue = open.finish();
                if (overdue > 0) {
                    host.monitor().count("pieces.overdue", overdue);
                }
                done.accept(List.copyOf(pieces.values()));
            }
        }
    }
}
