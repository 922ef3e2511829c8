package granary.storage.accept;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.crypto.Hash;
import granary.protocol.dispersal.PieceBacklog;
import granary.protocol.dispersal.TickPhase;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.StorageMessage.LaneSuspended;
import granary.protocol.message.StorageMessage.PiecesOffered;
import granary.protocol.message.StorageMessage.PiecesWanted;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.storage.serve.PieceCache;
import granary.storage.store.BatchKey;
import granary.storage.store.PieceStore;
import granary.storage.store.StoredPiece;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Receives pieces from dispersers and stores them. Once a tick it checks their headers' signatures together, syncs them
 * in one write, and only then has them acknowledged: that signature is a promise to serve each piece after any crash.
 * It does so when the last of the {@link ExpectedLanes} has sent its piece, and at the tick's deadline for any others.
 * The pieces of a lane that has a backlog wait up to two ticks, to share other lanes' sync.
 */
public final class PieceReceiver {
    /** Pieces of this size in all do not wait for the tick, since more could not be forwarded at once. Only a small committee has such large ones. */
    private static final int MAX_WAITING_BYTES = 960 << 10;

    /** A node whose last block is this old defers pieces for its own lag, and not for a flood. It will most likely need them. */
    private static final long BEHIND_MILLIS = 3000;

    private record Arrival(Peer sender, BatchKey key, Store store, boolean forwarded, Runnable release) {}

    private final NodeIdentity identity;
    private final Host host;
    private final PieceAdmission admission;
    private final LaneQuotas quotas;
    private final UnsyncedPieces unsynced;
    private final PieceStore pieceStore;
    private final PieceCache cache;
    private final PieceBacklog missed;
    private final Acknowledger acknowledger;
    private final PieceForwarder forwarder;
    private final List<Arrival> arrivals = new ArrayList<>();
    private final ExpectedLanes expectedLanes = new ExpectedLanes();
    private Clock.Timer deadline = Clock.Timer.NONE;
    private int waitingBytes;
    private boolean hasPromptArrival;

    public PieceReceiver(
            NodeIdentity identity,
            Host host,
            LaneQuotas quotas,
            PieceStore pieceStore,
            PieceCache cache,
            PieceBacklog missed,
            Acknowledger acknowledger,
            PieceForwarder forwarder) {
        this.forwarder = forwarder;
        this.identity = identity;
        this.host = host;
        this.quotas = quotas;
        this.pieceStore = pieceStore;
        this.cache = cache;
        this.missed = missed;
        this.acknowledger = acknowledger;
        unsynced = new UnsyncedPieces(identity.epoch());
        admission = new PieceAdmission(identity, pieceStore, quotas, unsynced);
        pieceStore.beforeFollowing(this::keepIfOrdered);
    }

    public void onPiece(Peer sender, Store store) {
        BatchKey key = BatchKey.of(store.signedHeader().header());
        switch (admission.decide(sender, key, store)) {
            case PieceAdmission.Accept _ -> take(sender, key, store);
            case PieceAdmission.Needless _ -> {
                host.monitor().count("pieces_late", 1);
                missed.add(sender.principal(), store);
            }
            case PieceAdmission.Defer _ -> {
                host.monitor().count("pieces_deferred", 1);
                if (host.clock().wallMillis() - pieceStore.followed().timeMillis() > BEHIND_MILLIS) {
                    missed.add(sender.principal(), store);
                }
            }
            case PieceAdmission.Reject(Fault fault) -> host.monitor().blame(sender, fault);
        }
    }

    /** The repairer checks a piece when it needs it, and looks only among those from the batch's own disperser. */
    public void onMissed(Peer sender, List<Store> stores) {
        stores.forEach(store -> missed.add(sender.principal(), store));
    }

    public void onOffer(Peer sender, PiecesOffered offer) {
        if (sender instanceof ClientId && quotas.isSuspended(sender.principal())) {
            host.network().send(sender, new LaneSuspended());
            return;
        }
        var wanted = new ArrayList<Hash>();
        for (BatchHeader header : offer.batches()) {
            BatchKey key = BatchKey.of(header);
            if (admission.decide(sender, key, header) instanceof PieceAdmission.Accept) {
                wanted.add(key.batch());
            }
        }
        if (!wanted.isEmpty()) {
            host.network().send(sender, new PiecesWanted(wanted));
        }
    }

    private void take(Peer sender, BatchKey key, Store store) {
        boolean atHalfPace = host.workers().isCrowded();
        long tickMillis = (atHalfPace ? 2 : 1) * identity.epoch().timing().tickMillis();
        BatchHeader header = store.signedHeader().header();
        boolean isPrompt = !quotas.givesWay(header.disperser());
        if (isPrompt && !hasPromptArrival) {
            hasPromptArrival = true;
            deadline.cancel();
            deadline = TickPhase.ACKNOWLEDGE.schedule(tickMillis, host.clock(), this::onTick);
        } else if (arrivals.isEmpty()) {
            deadline = host.clock().after(2 * tickMillis, this::onTick);
        }
        quotas.charge(key, header);
        waitingBytes += store.piece().data().length();
        Runnable release = unsynced.charge(header, store.piece().data().length());
        arrivals.add(new Arrival(sender, key, store, forwarder.admits(header.disperser()), release));
        long tick = TickPhase.ACKNOWLEDGE.tickAt(host.clock().wallMillis(), tickMillis);
        // At half pace a full batch waits for the tick, and the rest of its lane's transactions follow it.
        boolean moreFollows = atHalfPace && header.weight() > BatchHeader.MAX_WEIGHT * 15 / 16;
        if ((isPrompt && !moreFollows && expectedLanes.completes(sender, tick)) || waitingBytes >= MAX_WAITING_BYTES) {
            deadline.cancel();
            onTick();
        }
    }

    /** Quicker holders can get a batch ordered before this one's deadline. Its piece would then have to be rebuilt. */
    private void keepIfOrdered(ChainSegment segment) {
        if (arrivals.isEmpty()) {
            return;
        }
        Set<BatchHeader> waiting = arrivals.stream()
                .map(arrival -> arrival.store().signedHeader().header())
                .collect(Collectors.toSet());
        if (segment.blocks().stream().flatMap(block -> block.batches().stream()).anyMatch(waiting::contains)) {
            deadline.cancel();
            onTick();
        }
    }

    private void onTick() {
        List<Runnable> releases = arrivals.stream().map(Arrival::release).toList();
        List<Arrival> signed = takeTrulySigned();
        List<Store> stores = signed.stream().map(Arrival::store).toList();
        // The write has its own copy of the pieces, so the callback keeps only their headers.
        List<SignedHeader> headers = stores.stream().map(Store::signedHeader).toList();
        long startedMillis = host.clock().steadyMillis();
        pieceStore.put(stores, () -> {
            releases.forEach(Runnable::run);
            host.monitor().count("pieces_kept", headers.size());
            host.monitor().time("piece_sync", host.clock().steadyMillis() - startedMillis);
            acknowledger.onDurable(headers);
        });
        stores.forEach(store -> cache.put(StoredPiece.of(store)));
        forwarder.forward(
                signed.stream().filter(Arrival::forwarded).map(Arrival::store).toList());
    }

    /** Takes the arrivals with validly signed headers, except those that the chain has ordered or passed meanwhile. */
    private List<Arrival> takeTrulySigned() {
        List<Arrival> fresh = arrivals.stream()
                .filter(arrival -> pieceStore.isNew(arrival.key()))
                .toList();
        arrivals.clear();
        waitingBytes = 0;
        hasPromptArrival = false;
        Iterator<Verdict<SignedHeader>> verdicts = identity.verifier()
                .storage()
                .headers(fresh.stream()
                        .map(arrival -> arrival.store().signedHeader())
                        .toList())
                .iterator();
        var signed = new ArrayList<Arrival>();
        for (Arrival arrival : fresh) {
            switch (verdicts.next()) {
                case Verified<SignedHeader> _ -> signed.add(arrival);
                case Rejected<SignedHeader>(Fault fault) -> host.monitor().blame(arrival.sender(), fault);
            }
        }
        return signed;
    }
}
