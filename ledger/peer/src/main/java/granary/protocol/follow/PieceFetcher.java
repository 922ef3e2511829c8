package granary.protocol.follow;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.message.StorageMessage.PiecesAnswer;
import granary.protocol.message.StorageMessage.StripePieces;
import granary.protocol.port.Host;
import granary.protocol.request.OpenRequest;
import granary.protocol.request.Priority;
import granary.protocol.request.Request;
import granary.protocol.request.RequestPolicy;
import granary.protocol.request.Requester;
import granary.protocol.stripe.PackedBatches;
import granary.protocol.verify.Fault;
import granary.protocol.verify.FetchedBatch;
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
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Fetches just enough pieces of a certified batch from the storage nodes to decode it. It never gives up, because the
 * availability certificate guarantees that they exist.
 *
 * <p>It asks as many signers as it needs pieces. After a timeout it asks more nodes than it lacks pieces, and in the
 * end it asks them all. The {@link Requester} chooses them.
 *
 * <p>A node that has missed many batches asks for them together, in a {@link BulkFetch}. What that leaves is fetched singly.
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

    /** An executor's longest wait for a piece of a block that it has missed, while most storage nodes' answers are that late. */
    private static final long MISSED_TIMEOUT_MILLIS = 10_000;

    /** A fetcher that a transfer waits for asks again once no storage node has answered anything for this long. A full link would have brought some answer. */
    private static final long SILENCE_MILLIS = 1500;

    /** The shortest wait for the pieces of many batches before more storage nodes are asked. A hedge triples their bytes. */
    private static final long BULK_TIMEOUT_MILLIS = 200;

    /** The same for batches that nobody waits for. */
    private static final long UNHURRIED_TIMEOUT_MILLIS = 1000;

    /** In a ledger that prunes, a batch whose pieces have not come after so many timeouts is also looked for in the packs. */
    private static final int TIMEOUTS_BEFORE_PACKS = 3;

    /** About what a piece's Merkle path adds to it. */
    public static final int PATH_BYTES = 200;

    /** How much of its link a fetch of many batches spends to end sooner. */
    public enum Haste {
        /** Nobody waits for the batches. */
        UNHURRIED(UNHURRIED_TIMEOUT_MILLIS),
        HEDGE_LATE(BULK_TIMEOUT_MILLIS),
        /** It hedges as soon as a single fetch would. */
        HEDGE_SOON(MIN_TIMEOUT_MILLIS),
        /** It asks every storage node at once, which triples the bytes unless pieces are withheld. */
        ASK_ALL(BULK_TIMEOUT_MILLIS);

        final long leastTimeoutMillis;

        Haste(long leastTimeoutMillis) {
            this.leastTimeoutMillis = leastTimeoutMillis;
        }
    }

    private final Verifier verifier;
    private final Host host;
    private final BatchCode code;
    private final Committee storage;
    private final Requester requester;
    private final Map<Hash, Fetch> fetches = new HashMap<>();
    private final Map<Long, BulkFetch> bulks = new HashMap<>();
    private @Nullable PackedBatches packed;
    private Function<Hash, @Nullable BlockHeader> orderedIn = _ -> null;
    private final Map<Hash, InBulk> inBulk = new HashMap<>();
    private Runnable afterUnpacking = () -> {};
    private long epoch;

    private record InBulk(WantedBatch batch, BulkFetch fetch) {}

    /** Creates a fetcher for batches that a transfer or a person is waiting for. */
    public PieceFetcher(Verifier verifier, Host host) {
        this(verifier, host, policy(Priority.LIVE, MAX_TIMEOUT_MILLIS).silentAtMost(SILENCE_MILLIS));
    }

    private PieceFetcher(Verifier verifier, Host host, RequestPolicy policy) {
        this.verifier = verifier;
        this.host = host;
        code = verifier.batches().code();
        storage = verifier.epoch().storage();
        epoch = verifier.epoch().number();
        requester = new Requester(host, policy, storage.size());
    }

    private static RequestPolicy policy(Priority priority, long maxTimeoutMillis) {
        return RequestPolicy.of(priority, MIN_TIMEOUT_MILLIS, maxTimeoutMillis, MAX_TIMEOUT_MILLIS);
    }

    /** Returns a fetcher for repair or a replay, which keeps within the budget of the node's link. */
    public static PieceFetcher forRepair(Verifier verifier, Host host) {
        return new PieceFetcher(verifier, host, policy(Priority.CATCHING_UP, MAX_TIMEOUT_MILLIS));
    }

    /** Returns such a fetcher whose timeout follows the median much further. Its owner must report to {@link #connected}. */
    public static PieceFetcher patient(Verifier verifier, Host host) {
        return new PieceFetcher(verifier, host, policy(Priority.CATCHING_UP, PATIENT_TIMEOUT_MILLIS));
    }

    /**
     * Returns a fetcher for an executor's backlog, which uses the whole link. Its own requests may fill that for seconds, and to
     * repeat them would keep it full for ever. It is patient only while answers keep coming. Its owner must report to {@link #connected}.
     */
    public static PieceFetcher forBacklog(Verifier verifier, Host host) {
        return new PieceFetcher(
                verifier, host, policy(Priority.LIVE, MISSED_TIMEOUT_MILLIS).silentAtMost(SILENCE_MILLIS));
    }

    /**
     * Lets this fetcher read batches whose paths the holders have pruned. The function gives the final block that orders a batch which is
     * being fetched. Call this before {@link #enter}.
     */
    public void readPacks(Function<Hash, @Nullable BlockHeader> blockOf) {
        packed = new PackedBatches(verifier, host);
        orderedIn = blockOf;
    }

    /** A batch from the packs does not come within {@link #receive}, so an owner that acts at the end of that must be told. */
    public void afterUnpacking(Runnable listener) {
        afterUnpacking = listener;
    }

    /** Open fetches go on. A seat that has changed hands is suspect only until it serves. */
    public void enter(Verifier next) {
        epoch = next.epoch().number();
        requester.enterEpoch(storage.size());
        withPacks(packs -> packs.enter(next.epoch()));
    }

    /** Repeats the requests that were lost with the link. */
    public void connected(Peer peer) {
        requester.connected(peer);
        withPacks(packs -> packs.connected(peer));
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
        fetchSingly(wanted(certified), atHand, batch -> done.accept(batch.pieces()));
    }

    /**
     * Fetches distinct batches in bulk, and calls back with some of them at a time until all have come. The caller has checked
     * their certificates.
     */
    public void fetchAll(List<CertifiedBatch> batches, Consumer<List<FetchedBatch>> some) {
        completeAll(batches, _ -> Collections.emptySortedMap(), Haste.HEDGE_LATE, some);
    }

    /** Does the same for batches that nobody waits for, and so hedges later. */
    public void fetchAllUnhurried(List<CertifiedBatch> batches, Consumer<List<FetchedBatch>> some) {
        completeAll(batches, _ -> Collections.emptySortedMap(), Haste.UNHURRIED, some);
    }

    /** Fetches likewise, starting with unchecked pieces that holders have already sent, which are too few for each batch. */
    public void completeAll(
            List<CertifiedBatch> batches,
            Function<Hash, SortedMap<NodeId, Piece>> atHand,
            Haste haste,
            Consumer<List<FetchedBatch>> some) {
        Consumer<WantedBatch> singly =
                batch -> fetchSingly(batch, Collections.emptySortedMap(), one -> some.accept(List.of(one)));
        boolean hasLeavers = !batches.isEmpty() && storage.nodes().stream().anyMatch(this::hasLeaver);
        List<WantedBatch> all = batches.stream().map(this::wanted).toList();
        for (WantedBatch batch : all) {
            atHand.apply(batch.id).forEach((holder, piece) -> batch.offer(holder, piece, host.monitor()));
        }
        for (List<WantedBatch> run : new BulkRuns(code).ofAlike(all)) {
            if ((run.size() == 1 && haste != Haste.ASK_ALL)
                    || isLikelyPacked(run.getFirst().id)
                    || (hasLeavers && run.stream().anyMatch(batch -> isOfEarlierEpoch(batch.certified)))) {
                run.forEach(singly);
            } else {
                fetchInBulk(run, haste, some, left -> left.forEach(singly));
            }
        }
    }

    /** Fetches one of {@link #runsOf} whose batches may not exist. It calls back once, with those that have come promptly. */
    public void tryAll(List<CertifiedBatch> run, Consumer<List<FetchedBatch>> done) {
        var fetched = new ArrayList<FetchedBatch>();
        fetchInBulk(
                run.stream().map(this::wanted).toList(), Haste.HEDGE_LATE, fetched::addAll, _ -> done.accept(fetched));
    }

    /** Divides the batches into those that one request each may name. */
    public List<List<CertifiedBatch>> runsOf(List<CertifiedBatch> batches) {
        return new BulkRuns(code).of(batches, CertifiedBatch::header);
    }

    public void cancel(Hash batch) {
        Fetch fetch = fetches.remove(batch);
        if (fetch != null) {
            fetch.open.cancel();
            withPacks(packs -> packs.cancel(batch));
        }
        InBulk shared = inBulk.remove(batch);
        if (shared != null) {
            shared.fetch.cancel(shared.batch);
        }
    }

    public void cancelAll() {
        fetches.clear();
        bulks.clear();
        inBulk.clear();
        requester.cancelAll();
        withPacks(PackedBatches::cancelAll);
    }

    public void receive(Peer sender, PiecesAnswer answer) {
        switch (answer) {
            case Pieces ofOne -> onPieces(sender, ofOne);
            case StorageMessage.ShardPart part -> withPacks(packs -> packs.receive(sender, part));
            case StripePieces ofMany -> {
                BulkFetch bulk = bulks.get(ofMany.request());
                if (bulk != null && sender instanceof NodeId holder) {
                    bulk.receive(holder, ofMany);
                }
            }
        }
    }

    /** Takes a piece that its holder has sent unasked, if its batch is being fetched. Each holder has one try. */
    public void offer(NodeId holder, Hash batch, Piece piece) {
        Fetch fetch = fetches.get(batch);
        InBulk shared = inBulk.get(batch);
        if (fetch != null && fetch.batch.volunteers.add(holder)) {
            fetch.open.answered(holder);
            fetch.onOffer(holder, List.of(piece));
        } else if (shared != null && shared.batch.lacking() > 0) {
            shared.batch.offer(holder, piece, host.monitor());
            shared.fetch.onOffered();
        }
    }

    private void withPacks(Consumer<PackedBatches> action) {
        if (packed != null && packed.exist()) {
            action.accept(packed);
        }
    }

    private boolean isLikelyPacked(Hash batch) {
        BlockHeader block = orderedIn.apply(batch);
        return packed != null && block != null && packed.areLikelyToHave(block);
    }

    private WantedBatch wanted(CertifiedBatch certified) {
        return new WantedBatch(certified, verifier.batches());
    }

    private boolean isOfEarlierEpoch(CertifiedBatch certified) {
        return certified.header().epochNumber() < epoch;
    }

    private boolean hasLeaver(NodeId seat) {
        return host.network().isConnected(Guest.leaver(seat));
    }

    private void fetchSingly(WantedBatch batch, SortedMap<NodeId, Piece> atHand, Consumer<FetchedBatch> done) {
        var fetch = new Fetch(batch, done);
        cancel(batch.id);
        atHand.forEach((holder, piece) -> {
            if (batch.lacking() > 0) {
                fetch.onOffer(holder, List.of(piece));
            }
        });
        if (batch.lacking() > 0) {
            batch.volunteers.stream().filter(batch::isDoneWith).forEach(fetch.open::served);
            fetches.put(batch.id, fetch);
            if (isLikelyPacked(batch.id)) {
                fetch.askPacks();
            } else {
                fetch.askHolders();
            }
        }
    }

    private void fetchInBulk(
            List<WantedBatch> run, Haste haste, Consumer<List<FetchedBatch>> some, Consumer<List<WantedBatch>> ended) {
        // An answer to another fetcher, or to an earlier incarnation, must not be taken for a false one.
        long number = host.random().nextLong();
        var bulk = new BulkFetch(host, requester, storage, number, haste, run, some, left -> {
            if (bulks.remove(number) != null) {
                run.forEach(batch ->
                        inBulk.computeIfPresent(batch.id, (_, shared) -> shared.batch.equals(batch) ? null : shared));
                ended.accept(left);
            }
        });
        bulks.put(number, bulk);
        run.forEach(batch -> inBulk.put(batch.id, new InBulk(batch, bulk)));
        bulk.start();
    }

    private void onPieces(Peer sender, Pieces answer) {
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
        private final WantedBatch batch;
        private final Consumer<FetchedBatch> done;
        private final List<NodeId> signers = new ArrayList<>();
        private final List<NodeId> others = new ArrayList<>();
        /** The leavers that have been asked, each of which may answer once. */
        private final Set<Peer> leavers = new HashSet<>();

        private final OpenRequest open = requester.open(this);
        private boolean hasAskedHolders;
        private boolean hasAskedPacks;
        private int timeoutsPassed;

        /** Low piece numbers come first, because data pieces need no decoding. */
        Fetch(WantedBatch batch, Consumer<FetchedBatch> done) {
            this.batch = batch;
            this.done = done;
            var signed = new BitSet();
            batch.certified.holders().forEach(signed::set);
            storage.nodes().stream()
                    .sorted(Comparator.comparingInt(batch::pieceOf))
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
            return BulkFetch.width(timeouts, batch.lacking(), storage.size());
        }

        @Override
        public long bytes() {
            return batch.header().length();
        }

        @Override
        public void sendTo(List<Peer> seats) {
            var asked = new ArrayList<>(seats);
            for (Peer peer : seats) {
                if (isOfEarlierEpoch(batch.certified) && peer instanceof NodeId seat && hasLeaver(seat)) {
                    asked.add(Guest.leaver(seat));
                    leavers.add(Guest.leaver(seat));
                }
            }
            host.monitor().count("pieces.single_requests", asked.size());
            host.network().sendToAll(asked, batch.request());
        }

        @Override
        public void timedOut() {
            if (++timeoutsPassed >= TIMEOUTS_BEFORE_PACKS && !hasAskedPacks) {
                askPacks();
            }
        }

        void askHolders() {
            if (!hasAskedHolders) {
                hasAskedHolders = true;
                open.start();
            }
        }

        void askPacks() {
            BlockHeader block = orderedIn.apply(batch.id);
            if (block != null) {
                hasAskedPacks = true;
                withPacks(packs -> packs.fetch(block, batch.header(), this::onUnpacked, this::askHolders));
            }
        }

        private void onUnpacked(List<Verified<Piece>> pieces) {
            cancel(batch.id);
            done.accept(new FetchedBatch(batch.certified.signedHeader(), pieces));
            afterUnpacking.run();
        }

        void onOffer(NodeId holder, List<Piece> offered) {
            Optional<Fault> fault = batch.take(offered);
            if (fault.isPresent()) {
                open.lied(holder, fault.get());
            } else if (batch.isDoneWith(holder)) {
                open.served(holder);
            } else {
                if (batch.isSignedBy(holder)) {
                    host.monitor().count("pieces.refused", 1);
                }
                open.refused(holder);
            }
            finishIfComplete();
        }

        void onOffer(Guest leaver, List<Piece> offered) {
            Optional<Fault> fault = batch.take(offered);
            if (fault.isPresent()) {
                host.monitor().blame(leaver, fault.get());
            } else if (batch.isDoneWith(leaver.seat())) {
                open.served(leaver.seat());
            }
            finishIfComplete();
        }

        private void finishIfComplete() {
            if (batch.lacking() == 0) {
                fetches.remove(batch.id);
                BulkFetch.finish(open, host.monitor());
                withPacks(packs -> packs.cancel(batch.id));
                done.accept(batch.fetched());
            }
        }
    }
}
