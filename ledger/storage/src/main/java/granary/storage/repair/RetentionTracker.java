package granary.storage.repair;

import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.ChainSegment;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import granary.storage.accept.StorageReadiness;
import granary.storage.store.MissingPieces;
import granary.storage.store.PieceStore;
import granary.storage.store.ResumePoint;
import java.util.function.Consumer;

/** Follows the finalized chain to decide which pieces are kept, which are deleted, and which need repair. */
public final class RetentionTracker {
    /** A node that owes this many pieces cannot sign anyway, so it repairs them before it follows the chain further. */
    private static final int MAX_OWED = 4096;

    /** The followed segments that may wait for the disk. */
    private static final int MAX_UNWRITTEN_SEGMENTS = 4;
    /** How often a starting node checks whether it has reached the tip. */
    private static final long REVIEW_MILLIS = 250;

    private final Host host;
    private final Disk disk;
    private final PieceStore pieceStore;
    private final MissingPieces missing;
    private final StorageReadiness readiness;
    private final Consumer<CertifiedBatch> queued;
    private final Consumer<ChainSegment> written;
    private final ChainFollower follower;
    private final PieceDeleter deleter;
    private final SealedPoint sealed;
    private final Runnable abandonRepairs;
    private NodeIdentity identity;
    private EarlierPieces earlier;
    private int unwrittenSegments;

    /** Until a segment has extended its last block, that may be one that was given up, and so may what it owes. */
    private boolean hasFollowed;

    public RetentionTracker(
            NodeIdentity identity,
            Host host,
            Disk disk,
            PieceStore pieceStore,
            MissingPieces missing,
            StorageReadiness readiness,
            Consumer<CertifiedBatch> queued,
            Consumer<ChainSegment> written,
            Runnable abandonRepairs) {
        this.identity = identity;
        this.host = host;
        this.disk = disk;
        this.pieceStore = pieceStore;
        this.missing = missing;
        this.readiness = readiness;
        this.queued = queued;
        this.written = written;
        this.abandonRepairs = abandonRepairs;
        earlier = new EarlierPieces(disk, pieceStore, missing, identity.epoch().number());
        deleter = new PieceDeleter(identity, host, disk);
        sealed = new SealedPoint(identity.epoch(), disk, missing);
        follower = new ChainFollower(
                identity.verifier(), host, ChainFollower.Pace.RELAXED, pieceStore.followed(), this::onSegment);
    }

    public void start() {
        follower.ifReplaced(this::leaveGivenUpChain);
        follower.start();
        reviewUntilAtTip();
    }

    public void enter(NodeIdentity next) {
        identity = next;
        earlier = new EarlierPieces(disk, pieceStore, missing, next.epoch().number());
        deleter.enter(next.verifier());
        follower.enter(next.verifier());
        review();
    }

    /** Whether this node holds its piece of all that was ordered before the present epoch. */
    public boolean isComplete() {
        return earlier.areAllHeld();
    }

    public void connected(NodeId orderer) {
        follower.connected(orderer);
    }

    public void receive(NodeId orderer, ChainMessage message) {
        follower.receive(orderer, message);
        review();
    }

    public void onSeal(NodeId executor, Seal seal) {
        deleter.onSeal(executor, seal);
    }

    public void review() {
        if ((hasFollowed && missing.owed().size() >= MAX_OWED) || unwrittenSegments >= MAX_UNWRITTEN_SEGMENTS) {
            follower.hold();
        } else if (missing.owed().size() < MAX_OWED / 2) {
            follower.resume();
        }
        readiness.review(follower);
        if (!follower.isAstray()) {
            earlier.review();
        }
        host.monitor().gauge("pieces_missing", missing.size());
    }

    /** Follows the chain again from its start, as after a loss of the disk, but keeps every piece that is here. */
    public void findAbsentPieces() {
        var writes = new Writes();
        readiness.recordLoss(writes);
        followAgain(ResumePoint.first(identity.epoch()), writes);
    }

    /**
     * A handover or a later final block does not extend this node's chain. The repairs go too, since nobody may still have their
     * batches. Following the chain again finds those that are still needed.
     */
    private void leaveGivenUpChain() {
        var writes = new Writes();
        boolean isFork = !identity.verifier().isGivenUp(pieceStore.followed());
        if (isFork) {
            host.monitor().count("alarm.fork", 1);
        }
        if (isFork || missing.size() > 0) {
            readiness.recordLoss(writes);
        }
        if (!readiness.isComplete()) {
            // Its wait may go by a date of the branch that it leaves.
            onAbsence();
        }
        missing.owed().clear(writes);
        missing.gaps().clear(writes);
        abandonRepairs.run();
        boolean hasEnded = sealed.get().block().epoch() < identity.epoch().number();
        followAgain(hasEnded ? sealed.get() : ResumePoint.first(identity.epoch()), writes);
    }

    private void followAgain(ResumePoint point, Writes writes) {
        readiness.onRewind();
        pieceStore.rewind(point, writes);
        sealed.goBackTo(point, writes);
        earlier = new EarlierPieces(disk, pieceStore, missing, identity.epoch().number());
        disk.write(writes, () -> {
            deleter.onRewind();
            review();
        });
        follower.jumpTo(pieceStore.followed());
        review();
    }

    /** This node may have been resumed from a snapshot of its memory, so it waits as it does after a start. */
    public void onAbsence() {
        follower.renewStart();
        readiness.onAbsence();
    }

    /** The follower may find that it is at the tip without having anything to deliver. */
    private void reviewUntilAtTip() {
        review();
        if (!follower.hasReachedTip()) {
            host.clock().after(REVIEW_MILLIS, this::reviewUntilAtTip);
        }
    }

    private void onSegment(Verified<ChainSegment> segment) {
        var writes = new Writes();
        for (PieceStore.Lacking lacking : pieceStore.follow(segment, writes)) {
            noteMissing(lacking, writes);
        }
        sealed.onFollowed(pieceStore.resumePoint());
        hasFollowed = true;
        unwrittenSegments++;
        disk.write(writes, () -> {
            unwrittenSegments--;
            deleter.onFollowed(segment.value());
            deleter.askForSeal(sealed.advance(deleter.sealedHeight()));
            review();
            written.accept(segment.value());
        });
        review();
    }

    /**
     * The certificate is verified first. A finalized block alone is not enough to declare a loss, or to wait for pieces
     * that nobody may have.
     */
    private void noteMissing(PieceStore.Lacking lacking, Writes writes) {
        Verifier ofBlock = identity.verifier().at(lacking.epoch());
        if (!ofBlock.storage().certificate(lacking.certificate()).holds()) {
            host.monitor().count("false_certificates", 1);
            return;
        }
        boolean hadTheSeat =
                ofBlock.epoch().keyOf(identity.self()).equals(identity.signer().publicKey());
        for (CertifiedBatch batch : lacking.batches()) {
            boolean owed =
                    hadTheSeat && batch.holders().contains(identity.self().index());
            if (owed && !readiness.isLost()) {
                readiness.recordLoss(writes);
            }
            (owed ? missing.owed() : missing.gaps()).add(batch, writes);
            queued.accept(batch);
        }
    }
}
