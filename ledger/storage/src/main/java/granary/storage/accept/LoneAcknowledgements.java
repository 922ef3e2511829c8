package granary.storage.accept;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.limit.TokenBucket;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.SignAlone;
import granary.protocol.message.StorageMessage.SignTogether;
import granary.protocol.message.StorageMessage.SignedTogether;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.storage.store.BatchKey;
import granary.storage.store.PieceStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledges a batch apart from other lanes', for an orderer that asks. A holder cannot tell which batches of its tick were sent to it
 * alone, to make the others' certificates large, but an orderer can. It only repeats a promise that the {@link Acknowledger}
 * has made since this start, and only while that could make it again.
 *
 * <p>The answer also names the lane's batches just before that one. The orderer has no say in which, so it cannot draw new
 * signatures by asking for other sets, or spoil the others' answer by asking early.
 *
 * <p>It likewise signs a whole backlog as one list, in which the orderer does have a say. That costs more of the orderer's rate.
 *
 * <p>A batch has one answer, only the orderer that asks is answered, and each orderer has a rate of its own. So a lying
 * orderer costs this node little, and the other orderers nothing.
 */
public final class LoneAcknowledgements {
    /** An orderer may ask for this many times what an honest one does, because the network can bunch requests. */
    private static final int SLACK = 2;

    /** A signature on a whole list counts as this many batches of an orderer's rate. */
    private static final int JOINT_COST = 4;

    private static final class Promise {
        final SignedHeader signed;

        @Nullable
        Acknowledgement alone;

        Promise(SignedHeader signed) {
            this.signed = signed;
        }
    }

    private final NodeIdentity identity;
    private final Host host;
    private final PieceStore pieceStore;
    private final StorageReadiness readiness;
    private final List<TokenBucket> rateByOrderer;

    /** The lanes' quotas of unordered batches bound these. Each lane's are in the order in which they were made. */
    private final Map<Principal, Map<BatchKey, Promise>> promisesByLane = new HashMap<>();

    private final Map<Hash, BatchKey> promisedKeys = new HashMap<>();

    public LoneAcknowledgements(NodeIdentity identity, Host host, PieceStore pieceStore, StorageReadiness readiness) {
        this.identity = identity;
        this.host = host;
        this.pieceStore = pieceStore;
        this.readiness = readiness;
        long perSecond = SLACK * SignAlone.perSecond(identity.epoch().timing());
        rateByOrderer = identity.epoch().ordering().nodes().stream()
                .map(_ -> new TokenBucket(
                        perSecond, SLACK * SignAlone.BURST, host.clock().steadyMillis()))
                .toList();
    }

    void onAcknowledged(BatchKey key, SignedHeader signed) {
        promisedKeys.put(key.batch(), key);
        promisesByLane
                .computeIfAbsent(signed.header().disperser(), _ -> new LinkedHashMap<>())
                .putIfAbsent(key, new Promise(signed));
    }

    /** What cannot be answered now is dropped, since an honest orderer asks again. */
    public void onRequest(NodeId orderer, SignAlone request) {
        for (BatchHeader header : request.batches()) {
            if (!admit(orderer, 1)) {
                return;
            }
            BatchKey key = BatchKey.of(header);
            Map<BatchKey, Promise> ofLane = promisesByLane.getOrDefault(header.disperser(), Map.of());
            Promise promise = ofLane.get(key);
            if (promise != null && pieceStore.isHeld(key)) {
                host.network().send(orderer, signOnce(promise, ofLane));
            }
        }
    }

    public void onRequest(NodeId orderer, SignTogether request) {
        if (!admit(orderer, JOINT_COST)) {
            return;
        }
        var held = new ArrayList<Hash>();
        var omitted = new ArrayList<Integer>();
        for (Hash batch : request.batches()) {
            BatchKey key = promisedKeys.get(batch);
            if (key != null && pieceStore.isHeld(key)) {
                held.add(batch);
            } else {
                omitted.add(held.size() + omitted.size());
            }
        }
        if (!held.isEmpty()) {
            host.network()
                    .send(
                            orderer,
                            new SignedTogether(request.request(), omitted, identity.sign(Acknowledgement.held(held))));
        }
    }

    private boolean admit(NodeId orderer, int cost) {
        TokenBucket rate = rateByOrderer.get(orderer.index());
        long nowMillis = host.clock().steadyMillis();
        if (!readiness.maySign()
                || rate.waitMillis(nowMillis) > 0
                || !host.network().hasRoom(orderer)) {
            return false;
        }
        rate.spend(cost, nowMillis);
        return true;
    }

    /** Forgets the batches that the chain has ordered or passed. */
    public void forgetSettled() {
        promisedKeys.values().removeIf(key -> !pieceStore.isHeld(key));
        promisesByLane
                .values()
                .forEach(ofLane -> ofLane.keySet().removeIf(key -> !promisedKeys.containsKey(key.batch())));
    }

    private Acknowledged signOnce(Promise promise, Map<BatchKey, Promise> ofLane) {
        if (promise.alone == null) {
            List<SignedHeader> batches = lastHeldUpTo(promise, ofLane);
            Signature signature = identity.sign(Acknowledgement.held(
                    batches.stream().map(signed -> signed.header().id()).toList()));
            host.monitor().count("acknowledgements_signed_alone", 1);
            promise.alone = new Acknowledgement(batches, identity.self().index(), signature);
        }
        return new Acknowledged(promise.alone, host.workers().isCrowded());
    }

    private List<SignedHeader> lastHeldUpTo(Promise last, Map<BatchKey, Promise> ofLane) {
        List<SignedHeader> earlier = ofLane.entrySet().stream()
                .takeWhile(entry -> !entry.getValue().equals(last))
                .filter(entry -> pieceStore.isHeld(entry.getKey()))
                .map(entry -> entry.getValue().signed)
                .toList();
        return Stream.concat(earlier.stream(), Stream.of(last.signed))
                .skip(Math.max(0, earlier.size() + 1 - SignAlone.MAX_OF_LANE))
                .toList();
    }
}
