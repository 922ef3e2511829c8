package granary.storage.accept;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.dispersal.TickPhase;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.DeferAcknowledgements;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.storage.store.BatchKey;
import granary.storage.store.PieceStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Signs acknowledgements for pieces that are on disk, and resends them to the orderers until their batches are ordered
 * or have expired. An orderer may have them deferred, and then never gets those whose batches are ordered meanwhile.
 */
public final class Acknowledger {
    /** A deferral lapses after this long, in case the message that called it off was lost. An orderer normally leads sooner. */
    private static final long MAX_DEFERRAL_MILLIS = 10_000;

    /**
     * The batches of lanes that have a backlog are acknowledged together, once in so many ticks. An acknowledgement that names one
     * stays of use for long, so every orderer is sent it in the end. See journal/backlogged-lanes.md.
     */
    private static final int BACKLOG_TICKS = 5;

    /** An acknowledgement with batches that the chain has not yet ordered or passed, as far as this node knows. */
    private record Outstanding(Acknowledgement signed, List<BatchKey> keys, long sentMillis) {}

    private final NodeIdentity identity;
    private final Host host;
    private final PieceStore pieceStore;
    private final StorageReadiness readiness;
    private final LaneQuotas quotas;
    private final LoneAcknowledgements loneAcknowledgements;
    private final List<NodeId> orderers;

    /** Durable pieces that wait until this node may sign, or for the turn of the lanes that have a backlog. */
    private final List<SignedHeader> unsigned = new ArrayList<>();

    /** The acknowledgements that may need resending, with the least recently sent first. */
    private final Deque<Outstanding> outstanding = new ArrayDeque<>();

    /** The orderers that have had their acknowledgements deferred, and since when by the steady clock, oldest first. */
    private final SequencedMap<NodeId, Long> deferredSinceMillis = new LinkedHashMap<>();

    private boolean toldHalfPace;
    private boolean ticking;
    private long backlogTurn = Long.MIN_VALUE;
    private long settledMillis = Long.MIN_VALUE / 2;
    private long resentMillis = Long.MIN_VALUE / 2;

    public Acknowledger(
            NodeIdentity identity,
            Host host,
            PieceStore pieceStore,
            StorageReadiness readiness,
            LaneQuotas quotas,
            LoneAcknowledgements loneAcknowledgements) {
        this.identity = identity;
        this.host = host;
        this.pieceStore = pieceStore;
        this.readiness = readiness;
        this.quotas = quotas;
        this.loneAcknowledgements = loneAcknowledgements;
        orderers = identity.epoch().ordering().nodes();
    }

    public void onDurable(List<SignedHeader> batches) {
        unsigned.addAll(batches);
        signIfAllowed();
        keepTicking();
    }

    /** An orderer that has just connected may have missed or forgotten any outstanding acknowledgement. */
    public void onConnected(NodeId orderer) {
        deferredSinceMillis.remove(orderer);
        outstanding.forEach(sent -> host.network().send(orderer, messageOf(sent.signed())));
    }

    public void defer(NodeId orderer, DeferAcknowledgements request) {
        if (request.deferred()) {
            deferredSinceMillis.putIfAbsent(orderer, host.clock().steadyMillis());
            return;
        }
        Long sinceMillis = deferredSinceMillis.remove(orderer);
        if (sinceMillis != null) {
            var ordered = new HashSet<>(request.ordered());
            outstanding.reversed().stream()
                    .takeWhile(sent -> sent.sentMillis() >= sinceMillis)
                    .filter(sent -> sent.keys().stream()
                            .anyMatch(key -> !ordered.contains(key.batch().word0()) && pieceStore.isHeld(key)))
                    .toList()
                    .reversed()
                    .forEach(sent -> host.network().send(orderer, messageOf(sent.signed())));
        }
    }

    private void endLapsedDeferrals() {
        long lapsedMillis = host.clock().steadyMillis() - MAX_DEFERRAL_MILLIS;
        while (!deferredSinceMillis.isEmpty()
                && deferredSinceMillis.firstEntry().getValue() <= lapsedMillis) {
            defer(deferredSinceMillis.firstEntry().getKey(), new DeferAcknowledgements(false));
        }
    }

    private void signIfAllowed() {
        unsigned.removeIf(signed -> !pieceStore.isHeld(BatchKey.of(signed.header())));
        if (readiness.maySign()) {
            // Sorting makes holders of the same batches group them alike, whatever the order of their arrival.
            unsigned.sort(Comparator.comparingLong(
                            (SignedHeader signed) -> signed.header().cutMillis())
                    .thenComparing(signed -> signed.header().root()));
            endLapsedDeferrals();
            while (!unsigned.stream().allMatch(this::isOfBacklog)) {
                sign(takeOneOfEachLane());
            }
        }
    }

    /** Turns follow the wall clock, so that holders mostly sign the same lists. */
    private void signBacklogIfDue() {
        long turn = TickPhase.CUT.tickAt(
                host.clock().wallMillis(),
                BACKLOG_TICKS * identity.epoch().timing().tickMillis());
        if (turn != backlogTurn && readiness.maySign()) {
            backlogTurn = turn;
            while (!unsigned.isEmpty()) {
                sign(take(_ -> true));
            }
        }
    }

    private boolean isOfBacklog(SignedHeader signed) {
        return quotas.givesWay(signed.header().disperser());
    }

    /**
     * A prompt acknowledgement names at most one batch of each lane, because a certificate must carry every id that its
     * acknowledgements name. This bounds what a lane that sends each holder different junk can add to the certificate
     * of another lane's batch.
     */
    private SortedMap<Hash, SignedHeader> takeOneOfEachLane() {
        var lanes = new HashSet<Principal>();
        return take(signed -> !isOfBacklog(signed) && lanes.add(signed.header().disperser()));
    }

    private SortedMap<Hash, SignedHeader> take(Predicate<SignedHeader> belongs) {
        var taken = new TreeMap<Hash, SignedHeader>();
        for (Iterator<SignedHeader> each = unsigned.iterator(); each.hasNext(); ) {
            SignedHeader signed = each.next();
            if (taken.size() < Acknowledgement.MAX_BATCHES && belongs.test(signed)) {
                taken.put(signed.header().id(), signed);
                each.remove();
            }
        }
        return taken;
    }

    /** The batches are signed in the order of their ids, so that holders of the same batches sign the same bytes. */
    private void sign(SortedMap<Hash, SignedHeader> batches) {
        Signature signature = identity.sign(Acknowledgement.held(List.copyOf(batches.keySet())));
        var acknowledgement = new Acknowledgement(
                List.copyOf(batches.values()), identity.self().index(), signature);
        List<BatchKey> keys = batches.entrySet().stream()
                .map(batch -> new BatchKey(batch.getValue().header().expiryMillis(), batch.getKey()))
                .toList();
        host.monitor().count("acknowledgements_signed", 1);
        send(listeners(), acknowledgement, keys);
        keys.forEach(key -> loneAcknowledgements.onAcknowledged(key, Objects.requireNonNull(batches.get(key.batch()))));
    }

    private Acknowledged messageOf(Acknowledgement signed) {
        return new Acknowledged(signed, host.workers().isCrowded());
    }

    /** Every voter times the leader by the holders' pace, so all hear of a change in that. */
    private List<NodeId> listeners() {
        return host.workers().isCrowded() == toldHalfPace
                ? orderers.stream()
                        .filter(orderer -> !deferredSinceMillis.containsKey(orderer))
                        .toList()
                : orderers;
    }

    private void send(List<NodeId> to, Acknowledgement signed, List<BatchKey> keys) {
        Acknowledged message = messageOf(signed);
        toldHalfPace = to.size() == orderers.size() ? message.atHalfPace() : toldHalfPace;
        host.network().sendToAll(to, message);
        outstanding.add(new Outstanding(signed, keys, host.clock().steadyMillis()));
    }

    private void keepTicking() {
        if (!ticking && !(unsigned.isEmpty() && outstanding.isEmpty())) {
            ticking = true;
            TickPhase.ACKNOWLEDGE.schedule(identity.epoch().timing().tickMillis(), host.clock(), () -> {
                ticking = false;
                signIfAllowed();
                signBacklogIfDue();
                resendOneIfOverdue();
                keepTicking();
            });
        }
    }

    /**
     * At most one is resent in a tick, so that no outage or junk can more than double the orderers' traffic. While other
     * batches are being ordered, an overdue one most likely waits its turn, and only one is resent in a deadline.
     * For lanes that have a backlog it is one in four deadlines.
     */
    private void resendOneIfOverdue() {
        long nowMillis = host.clock().steadyMillis();
        // This node follows the chain at a relaxed pace, and hears of a block about one deadline after the client.
        long overdueMillis = 2 * identity.epoch().timing().receiptDeadlineMillis();
        if (outstanding.isEmpty() || nowMillis - outstanding.getFirst().sentMillis() < overdueMillis) {
            return;
        }
        long pauseMillis = isOfBacklog(outstanding.getFirst()) ? 2 * overdueMillis : overdueMillis / 2;
        if (nowMillis - settledMillis >= overdueMillis || nowMillis - resentMillis >= pauseMillis) {
            resentMillis = nowMillis;
            Outstanding overdue = outstanding.remove();
            host.monitor().count("acknowledgements_resent", 1);
            send(orderers, overdue.signed(), overdue.keys());
        }
    }

    private boolean isOfBacklog(Outstanding sent) {
        return sent.signed().batches().stream().anyMatch(this::isOfBacklog);
    }

    /** Forgets the acknowledgements whose batches the chain has all ordered or passed. */
    public void forgetSettled() {
        if (outstanding.removeIf(this::isSettled)) {
            settledMillis = host.clock().steadyMillis();
        }
    }

    private boolean isSettled(Outstanding sent) {
        return sent.keys().stream().noneMatch(pieceStore::isHeld);
    }
}
