package granary.storage.accept;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.NodeId;
import granary.protocol.limit.TokenBucket;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.message.StorageMessage.SignAlone;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.storage.store.BatchKey;
import granary.storage.store.PieceStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledges a batch by itself, for an orderer that asks. A holder cannot tell which batches of its tick were sent to it
 * alone, to make the others' certificates large, but an orderer can. It only repeats a promise that the {@link Acknowledger}
 * has made since this start, and only while that could make it again.
 *
 * <p>A batch is signed for once, only the orderer that asks is answered, and each orderer has a rate of its own. So a lying
 * orderer costs this node little, and the other orderers nothing.
 */
public final class LoneAcknowledgements {
    /** An orderer may ask for this many times what an honest one does, because the network can bunch requests. */
    private static final int SLACK = 2;

    private static final class Promise {
        final SignedHeader signed;

        @Nullable
        Acknowledged alone;

        Promise(SignedHeader signed) {
            this.signed = signed;
        }
    }

    private final NodeIdentity identity;
    private final Host host;
    private final PieceStore pieceStore;
    private final StorageReadiness readiness;
    private final List<TokenBucket> rateByOrderer;

    /** The lanes' quotas of unordered batches bound these. */
    private final Map<BatchKey, Promise> promises = new HashMap<>();

    public LoneAcknowledgements(NodeIdentity identity, Host host, PieceStore pieceStore, StorageReadiness readiness) {
        this.identity = identity;
        this.host = host;
        this.pieceStore = pieceStore;
        this.readiness = readiness;
        long perSecond = SLACK * SignAlone.perSecond(identity.genesis().timing());
        rateByOrderer = identity.genesis().ordering().nodes().stream()
                .map(_ -> new TokenBucket(
                        perSecond, SLACK * SignAlone.BURST, host.clock().steadyMillis()))
                .toList();
    }

    void onAcknowledged(BatchKey key, SignedHeader signed) {
        promises.putIfAbsent(key, new Promise(signed));
    }

    /** What cannot be answered now is dropped, since an honest orderer asks again. */
    public void onRequest(NodeId orderer, SignAlone request) {
        TokenBucket rate = rateByOrderer.get(orderer.index());
        long nowMillis = host.clock().steadyMillis();
        for (BatchHeader header : request.batches()) {
            if (!readiness.maySign()
                    || rate.waitMillis(nowMillis) > 0
                    || !host.network().hasRoom(orderer)) {
                return;
            }
            rate.spend(1, nowMillis);
            BatchKey key = BatchKey.of(header);
            Promise promise = promises.get(key);
            if (promise != null && pieceStore.isHeld(key)) {
                host.network().send(orderer, signOnce(promise));
            }
        }
    }

    /** Forgets the batches that the chain has ordered or passed. */
    public void forgetSettled() {
        promises.keySet().removeIf(key -> !pieceStore.isHeld(key));
    }

    private Acknowledged signOnce(Promise promise) {
        if (promise.alone == null) {
            Signature signature = identity.sign(
                    Acknowledgement.held(List.of(promise.signed.header().id())));
            host.monitor().count("acknowledgements_signed_alone", 1);
            promise.alone = new Acknowledged(
                    new Acknowledgement(List.of(promise.signed), identity.self().index(), signature));
        }
        return promise.alone;
    }
}
