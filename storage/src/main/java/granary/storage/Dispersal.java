package granary.storage;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signatures;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Statement;
import granary.protocol.message.StorageMessage.Available;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Forgers;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One batch on its way: out to the holders, and then, as a certificate, to the orderers and executors. */
final class Dispersal {
    private static final long SILENCE_MILLIS = 500;
    private static final long MIN_DEFERRAL_MILLIS = 25;
    private static final long MAX_RESEND_MILLIS = 2000;
    /** How long after the certificate stragglers are still offered their pieces. After that they heal themselves. */
    private static final long STRAGGLER_MILLIS = 1000;

    private static final long FIRST_REMINDER_MILLIS = 2000;
    private static final long MAX_REMINDER_MILLIS = 8000;

    /** A piece whose holder has not signed yet. */
    private static final class Delivery {
        private final Piece piece;
        private int sends;
        private long dueMillis;

        Delivery(Piece piece) {
            this.piece = piece;
        }
    }

    private final Identity identity;
    private final Host host;
    private final Beat beat;
    private final SignedHeader signedHeader;
    private final Hash batch;
    /** One for each parcel. */
    private final List<Submission> submissions;

    private final long startedMillis;
    private final SortedMap<NodeId, Delivery> deliveries = new TreeMap<>();
    private final List<Signed<Statement>> unchecked = new ArrayList<>();
    private final SortedMap<Integer, Signature> signatures = new TreeMap<>();
    private @Nullable Available available;
    private long certifiedMillis;
    private long reminderMillis;

    Dispersal(
            Identity identity,
            Host host,
            Beat beat,
            SignedHeader signedHeader,
            List<Piece> pieces,
            List<Submission> submissions) {
        this.identity = identity;
        this.host = host;
        this.beat = beat;
        this.signedHeader = signedHeader;
        this.submissions = submissions;
        batch = signedHeader.header().id();
        startedMillis = host.clock().steadyMillis();
        BatchCode code = identity.verifier().batches().code();
        for (NodeId holder : identity.genesis().storage().nodes()) {
            deliveries.put(holder, new Delivery(pieces.get(code.pieceOf(holder.index(), batch))));
        }
    }

    long startedMillis() {
        return startedMillis;
    }

    boolean isCertified() {
        return available != null;
    }

    void start() {
        host.monitor().count("batches_cut", 1);
        host.monitor().count("bytes_cut", signedHeader.header().length());
        host.monitor().count("dispersed_bytes", signedHeader.header().length());
        deliveries.forEach((holder, delivery) -> send(holder, delivery, startedMillis));
    }

    /** Each holder gets one try. Signatures are checked together, once there are enough for a certificate. */
    void onStored(NodeId holder, Signature signature, Forgers forgers) {
        if (deliveries.remove(holder) == null || isCertified()) {
            return;
        }
        unchecked.add(new Signed<>(AvailabilityCertificate.held(batch), holder.index(), signature));
        int quorum = identity.genesis().storage().quorum();
        if (signatures.size() + unchecked.size() == quorum) {
            checkSignatures(forgers);
        }
        if (signatures.size() == quorum) {
            certify();
        }
    }

    /** This moves only that holder's next try, and within limits, so a liar can neither slow the batch nor milk it. */
    void onDeferred(NodeId holder, int waitMillis) {
        Delivery delivery = deliveries.get(holder);
        if (delivery != null) {
            long soonestMillis = backedOff(MIN_DEFERRAL_MILLIS, delivery.sends);
            delivery.dueMillis = host.clock().steadyMillis() + Math.clamp(waitMillis, soonestMillis, MAX_RESEND_MILLIS);
        }
    }

    void sendWhatIsDue() {
        long nowMillis = host.clock().steadyMillis();
        if (available != null && nowMillis - certifiedMillis > STRAGGLER_MILLIS) {
            deliveries.clear();
        }
        deliveries.forEach((holder, delivery) -> {
            if (delivery.dueMillis <= nowMillis) {
                send(holder, delivery, nowMillis);
            }
        });
        if (available != null && reminderMillis <= nowMillis) {
            host.network().sendToAll(identity.genesis().ordering().nodes(), available);
            reminderMillis = nowMillis + Math.min(nowMillis - certifiedMillis, MAX_REMINDER_MILLIS);
        }
    }

    void remind(NodeId orderer) {
        if (available != null) {
            host.network().send(orderer, available);
        }
    }

    /** Returns whether the chain has passed the batch, in which case its clients are told to send again. */
    boolean expireAt(BlockHeader followed) {
        boolean expired = signedHeader.header().expiryMillis() < followed.timeMillis();
        if (expired) {
            host.monitor().count("batches_expired", 1);
            submissions.forEach(submission -> submission.fail(Intake.BUSY_WAIT_MILLIS));
        }
        return expired;
    }

    private void send(NodeId holder, Delivery delivery, long nowMillis) {
        delivery.dueMillis = nowMillis;
        if (host.network().hasRoom(holder)) {
            delivery.dueMillis += backedOff(SILENCE_MILLIS, ++delivery.sends);
            host.network().send(holder, new Store(signedHeader, delivery.piece));
        }
    }

    private void checkSignatures(Forgers forgers) {
        List<Verdict<Signed<Statement>>> verdicts =
                identity.verifier().storage().holders(unchecked, forgers);
        for (int i = 0; i < verdicts.size(); i++) {
            Signed<Statement> promise = unchecked.get(i);
            switch (verdicts.get(i)) {
                case Rejected<Signed<Statement>>(Fault fault) ->
                    host.monitor().blame(NodeId.storage(promise.signer()), fault);
                case Verified<Signed<Statement>> _ -> signatures.put(promise.signer(), promise.signature());
            }
        }
        unchecked.clear();
    }

    private void certify() {
        var message = new Available(new AvailabilityCertificate(signedHeader, Signatures.of(signatures)));
        available = message;
        certifiedMillis = host.clock().steadyMillis();
        reminderMillis = certifiedMillis + FIRST_REMINDER_MILLIS;
        var audience = new ArrayList<>(identity.genesis().ordering().nodes());
        audience.addAll(identity.genesis().execution().nodes());
        host.network().sendToAll(audience, message);
        submissions.forEach(Submission::parcelDispersed);
        beat.onCertified(certifiedMillis - startedMillis);
        host.monitor().count("batches_certified", 1);
        host.monitor().time("dispersal", certifiedMillis - startedMillis);
    }

    private static long backedOff(long firstMillis, int sends) {
        return Math.min(firstMillis << Math.clamp(sends - 1L, 0, 8), MAX_RESEND_MILLIS);
    }
}
