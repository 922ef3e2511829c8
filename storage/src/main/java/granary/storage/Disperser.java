package granary.storage;

import granary.protocol.batch.BatchBytes;
import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.Segment;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.StorageMessage.Deferred;
import granary.protocol.message.StorageMessage.Stored;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Forgers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Cuts members' transactions into batches, and sees each batch through until it is ordered or has expired. */
final class Disperser {
    static final int MAX_UNCERTIFIED = 8;

    private static final long TICK_MILLIS = 50;
    /** An idle chain gains a block a second. After this long without one, more batches would only pile up and expire. */
    private static final long STALLED_MILLIS = 5000;
    /** Clients do better elsewhere than behind a quota, or a batch, that holds them up for this long. */
    private static final long STUCK_MILLIS = 2000;
    /** So that an orderer whose clock is a little behind ours can take the batch at once. */
    private static final long BACKDATE_MILLIS = 100;

    private record Cut(SignedHeader signedHeader, List<Piece> pieces) {}

    private final Identity identity;
    private final Host host;
    private final Standing standing;
    private final Shelf shelf;
    private final Quotas quotas;
    private final Intake intake;
    private final Beat beat = new Beat();
    private final Map<Hash, Dispersal> dispersals = new LinkedHashMap<>();
    private final Forgers forgers = new Forgers();
    private boolean coding;
    private long lastCutTimeMillis;
    private long nextCutMillis;
    private long followedAtMillis;
    private Clock.Timer tick = Clock.Timer.NONE;
    private long tickAtMillis = Long.MAX_VALUE;

    Disperser(Identity identity, Host host, Standing standing, Shelf shelf, Quotas quotas) {
        this.identity = identity;
        this.host = host;
        this.standing = standing;
        this.shelf = shelf;
        this.quotas = quotas;
        intake = new Intake(identity, host, shelf, this::millisToBeat, this::cutIfDue);
        nextCutMillis = host.clock().steadyMillis();
        followedAtMillis = host.clock().steadyMillis();
    }

    void onSubmit(ClientId client, Submit submit) {
        List<Bytes> transactions = submit.transactions();
        if (transactions.isEmpty() || transactions.size() > ClientMessage.MAX_ITEMS) {
            host.monitor().blame(client, Fault.MALFORMED);
            return;
        }
        var submission = new Submission(
                host.network(), client, submit.request(), host.clock().steadyMillis());
        if (isBusy() || !intake.offer(client.member(), submission.split(transactions))) {
            host.monitor().count("submits_busy", 1);
            submission.fail(Intake.BUSY_WAIT_MILLIS);
        }
    }

    void onStored(NodeId holder, Stored stored) {
        Dispersal dispersal = dispersals.get(stored.batch());
        if (dispersal != null) {
            dispersal.onStored(holder, stored.signature(), forgers);
        }
    }

    void onDeferred(NodeId holder, Deferred deferred) {
        Dispersal dispersal = dispersals.get(deferred.batch());
        if (dispersal != null) {
            dispersal.onDeferred(holder, deferred.waitMillis());
        }
    }

    void onFollowed(Segment segment) {
        followedAtMillis = host.clock().steadyMillis();
        for (Block block : segment.blocks()) {
            for (AvailabilityCertificate certificate : block.certificates()) {
                if (certificate.header().disperser() == identity.self().index()) {
                    dispersals.remove(certificate.batch());
                }
            }
        }
        dispersals.values().removeIf(dispersal -> dispersal.expireAt(segment.last()));
    }

    /** An orderer that has just connected may have missed, or forgotten, the certificates. */
    void remind(NodeId orderer) {
        dispersals.values().forEach(dispersal -> dispersal.remind(orderer));
    }

    private boolean isBusy() {
        int self = identity.self().index();
        long nowMillis = host.clock().steadyMillis();
        return !standing.maySign()
                || standing.shouldLeaveMembersToOthers()
                || nowMillis - followedAtMillis > STALLED_MILLIS
                || quotas.isBlocked(self)
                || quotas.waitMillis(self, 1) > STUCK_MILLIS
                || isStuck(nowMillis);
    }

    /** One old batch is not enough, if later ones get their signatures. */
    private boolean isStuck(long nowMillis) {
        List<Dispersal> uncertified = uncertified();
        return uncertified.size() >= MAX_UNCERTIFIED
                && nowMillis - uncertified.getLast().startedMillis() > STUCK_MILLIS;
    }

    private List<Dispersal> uncertified() {
        return dispersals.values().stream()
                .filter(dispersal -> !dispersal.isCertified())
                .toList();
    }

    private void cutIfDue() {
        long waitMillis = millisUntilCut();
        if (waitMillis == 0) {
            cut(intake.takeBatch());
        } else if (!intake.isEmpty() || !dispersals.isEmpty()) {
            tickWithin(Math.min(waitMillis, TICK_MILLIS));
        }
    }

    /** It goes by its own holder's view of the quotas, which no other node's "deferred" can change. */
    private long millisUntilCut() {
        int length = intake.checkedBytes();
        if (length == 0 || coding || !standing.maySign()) {
            return TICK_MILLIS;
        }
        long paceMillis = Quotas.isFull(length) ? 0 : millisToBeat();
        if (paceMillis > 0) {
            return paceMillis;
        }
        return uncertified().size() >= MAX_UNCERTIFIED
                ? TICK_MILLIS
                : quotas.waitMillis(identity.self().index(), length);
    }

    private long millisToBeat() {
        return nextCutMillis - host.clock().steadyMillis();
    }

    private void cut(List<Parcel> parcels) {
        long nowMillis = host.clock().steadyMillis();
        long cutMillis = nextCutTime();
        List<Submission> submissions = parcels.stream().map(Parcel::submission).toList();
        host.monitor().time("batching", nowMillis - submissions.getFirst().arrivedMillis());
        coding = true;
        nextCutMillis = nowMillis + beat.millisToNext(host.clock().wallMillis());
        host.workers().run(() -> code(parcels, cutMillis), cut -> {
            coding = false;
            var dispersal = new Dispersal(identity, host, beat, cut.signedHeader(), cut.pieces(), submissions);
            dispersals.put(cut.signedHeader().header().id(), dispersal);
            dispersal.start();
            cutIfDue();
        });
    }

    /**
     * The clock's time, kept close to the chain's, so that a wrong clock can neither make a batch expire at birth nor put
     * it out of the holders' reach. It always rises, so the same bytes cut twice are two batches.
     */
    private long nextCutTime() {
        long chainMillis = shelf.followed().timeMillis();
        long nearChain = Math.clamp(
                host.clock().wallMillis() - BACKDATE_MILLIS, chainMillis, chainMillis + Admission.MAX_LEAD_MILLIS / 2);
        lastCutTimeMillis = Math.max(nearChain, lastCutTimeMillis + 1);
        return lastCutTimeMillis;
    }

    /** Runs as a task. */
    private Cut code(List<Parcel> parcels, long cutMillis) {
        byte[] batch = BatchBytes.join(parcels.stream()
                .flatMap(parcel -> parcel.transactions().stream())
                .toList());
        BatchCode.Coded coded = identity.verifier().batches().code().encode(batch);
        long expiryMillis = cutMillis + identity.genesis().timing().batchLifetimeMillis();
        var header = new BatchHeader(identity.self().index(), batch.length, coded.root(), cutMillis, expiryMillis);
        return new Cut(new SignedHeader(header, identity.sign(SignedHeader.cut(header.id()))), coded.pieces());
    }

    private void tickWithin(long delayMillis) {
        long atMillis = host.clock().steadyMillis() + delayMillis;
        if (atMillis < tickAtMillis) {
            tickAtMillis = atMillis;
            tick.cancel();
            tick = host.clock().after(delayMillis, this::onTick);
        }
    }

    private void onTick() {
        tickAtMillis = Long.MAX_VALUE;
        dispersals.values().forEach(Dispersal::sendWhatIsDue);
        intake.turnAwayStale();
        cutIfDue();
    }
}
