package granary.storage.repair;

import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Handover;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.Writes;
import granary.protocol.state.Seal;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import granary.storage.accept.StorageReadiness;
import granary.storage.pack.VolumeCatalogue;
import granary.storage.store.MissingPieces;
import granary.storage.store.PieceStore;
import granary.storage.store.ResumePoint;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Follows the finalized chain to decide which pieces are kept, which are deleted, and which need repair. */
public final class RetentionTracker {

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
    private final VolumeCatalogue catalogue;
    private final ChainJumper jumper;
    private final Runnable abandonRepairs;
    private NodeIdentity identity;
    private EarlierPieces earlier;
    private int unwrittenSegments;

    public RetentionTracker(
            NodeIdentity identity,
            Host host,
            Disk disk,
            PieceStore pieceStore,
            MissingPieces missing,
            StorageReadiness readiness,
            VolumeCatalogue catalogue,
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
        this.catalogue = catalogue;
        jumper = new ChainJumper(identity, host, pieceStore::followed, this::jump);
        deleter = new PieceDeleter(identity, host, disk, attestation -> {
            jumper.onSealed(attestation);
            review();
        });
        sealed = new SealedPoint(identity.epoch(), disk, missing, catalogue, pieceStore.index());
        follower = new ChainFollower(
                identity.verifier(), host, ChainFollower.Pace.RELAXED, pieceStore.followed(), this::onSegment);
    }

    public void start() {
        follower.ifReplaced(this::leaveGivenUpChain);
        follower.start();
        heedRecoveriesAfter(sealedBlock().epoch());
        reviewUntilAtTip();
    }

    public void enter(NodeIdentity next) {
        long ended = identity.epoch().number();
        identity = next;
        earlier = new EarlierPieces(disk, pieceStore, missing, next.epoch().number());
        deleter.enter(next.verifier());
        jumper.enter(next.epoch());
        follower.enter(next.verifier());
        heedRecoveriesAfter(ended);
        review();
    }

    /** Whether this node holds its piece of all that was ordered before the present epoch. */
    public boolean isComplete() {
        return earlier.areAllHeld();
    }

    public void connected(NodeId orderer) {
        follower.connected(orderer);
        jumper.connected(orderer);
    }

    /** The highest block that this node knows to be sealed, and has followed or jumped to. */
    public BlockHeader sealedBlock() {
        return sealed.get().block();
    }

    public void onAncestors(NodeId sender, ChainMessage.Ancestors answer) {
        jumper.receive(sender, answer);
    }

    public void onShard(Peer sender, StorageMessage.ShardPart part) {
        jumper.receive(sender, part);
    }

    public void receive(NodeId orderer, ChainMessage message) {
        follower.receive(orderer, message);
        review();
    }

    public void onSeal(NodeId executor, Seal seal) {
        deleter.onSeal(executor, seal);
    }

    public void review() {
        if (unwrittenSegments >= MAX_UNWRITTEN_SEGMENTS) {
            follower.hold();
        } else {
            follower.resume();
        }
        readiness.review(follower, deleter.doubtAboutBranch(readiness.isLost()));
        if ((!readiness.isComplete() && pieceStore.followed().height() > 0) || jumper.wantsSeal(follower.tip())) {
            deleter.askForSeal(true);
        }
        if (!follower.isAstray()) {
            earlier.review();
        }
        host.monitor().gauge("pieces_missing", missing.size());
    }

    /** Follows the chain again from its start, as after a loss of the disk, but keeps every piece that is here. */
    public void findAbsentPieces() {
        followFromStart(new Writes());
    }

    /**
     * The others may have pruned the paths of the pieces that this node still lacks up to that height, and it could then never close their
     * volume. So it goes back to block 0, from which it jumps, and repairs those volumes whole.
     */
    public void onOutrun(long height) {
        if (missing.size() > 0 && pieceStore.followed().height() >= height) {
            var writes = new Writes();
            readiness.recordLoss(writes);
            forgetRepairs(writes);
            followAgain(ResumePoint.first(identity.epoch()), writes);
        }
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
        forgetRepairs(writes);
        boolean hasEnded = sealedBlock().epoch() < identity.epoch().number();
        // A forced recovery can rule out a sealed block. So can any handover, if retired keys sealed that block.
        boolean isRuledOut =
                hasEnded && sealedBlock().height() > 0 && pieceStore.followed().equals(sealedBlock());
        if (isRuledOut) {
            catalogue.reopenAbove(
                    identity.epoch().at(sealedBlock().epoch() + 1).start().height() - 1, writes);
            followFromStart(writes);
        } else if (hasEnded && sealedBlock().height() > 0) {
            followAgain(sealed.get(), writes);
        } else {
            catalogue.unlinkAll();
            followAgain(ResumePoint.first(identity.epoch()), writes);
        }
        if (follower.isAstray()) {
            leaveGivenUpChain();
        }
    }

    /** A node that has gone back to block 0 keeps its closed volumes, and has no sealed block by which to notice that they were given up. */
    private void heedRecoveriesAfter(long epoch) {
        for (Handover handover : identity.verifier().handovers()) {
            long base = handover.header().height() - 1;
            if (handover.epoch() > epoch && handover.block().isOfRecovery() && catalogue.reachesAbove(base)) {
                var writes = new Writes();
                catalogue.reopenAbove(base, writes);
                followFromStart(writes);
            }
        }
    }

    private void followFromStart(Writes writes) {
        readiness.recordLoss(writes);
        catalogue.distrustDatabase(writes);
        followAgain(ResumePoint.first(identity.epoch()), writes);
    }

    /** The skipped volumes are repaired as files, so their pieces leave the queues. */
    private void jump(ChainJumper.Jump jump) {
        host.monitor().count("chain_jumps", 1);
        var writes = new Writes();
        forgetRepairs(writes);
        catalogue.closeSkipped(jump.target().height(), writes);
        pieceStore.jump(jump.target(), jump.nextMillis(), writes);
        goOnFrom(pieceStore.resumePoint(), writes);
    }

    private void forgetRepairs(Writes writes) {
        missing.owed().clear(writes);
        missing.gaps().clear(writes);
        abandonRepairs.run();
    }

    private void followAgain(ResumePoint point, Writes writes) {
        readiness.onRewind();
        pieceStore.rewind(point, writes);
        goOnFrom(point, writes);
    }

    private void goOnFrom(ResumePoint point, Writes writes) {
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

    /** Has the next block fetched as soon as it is final. */
    public void hurry() {
        follower.hurry();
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
        sealed.beforeFollowing(segment.value());
        for (PieceStore.Lacking lacking : pieceStore.follow(segment, writes)) {
            if (!catalogue.isClosed(lacking.block().height())) {
                noteMissing(lacking, writes);
            }
        }
        sealed.onFollowed(pieceStore.resumePoint());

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
     * A finalized block alone is not enough to declare a loss, or to wait for pieces that nobody may have. So the certificate
     * is verified first: now, or batch by batch as each is repaired.
     */
    private void noteMissing(PieceStore.Lacking lacking, Writes writes) {
        Verifier ofBlock = identity.verifier().at(lacking.block().epoch());
        boolean hadTheSeat =
                ofBlock.epoch().keyOf(identity.self()).equals(identity.signer().publicKey());
        Predicate<CertifiedBatch> isOwed =
                batch -> hadTheSeat && batch.holders().contains(identity.self().index());
        if (lacking.batches().stream().noneMatch(isOwed) && isBetterCheckedLater(lacking, ofBlock.epoch())) {
            for (CertifiedBatch batch : lacking.batches()) {
                missing.gaps().addUnchecked(batch, lacking.certificate().paredTo(batch.signedHeader()), writes);
                queued.accept(batch);
            }
        } else if (ofBlock.storage().certificate(lacking.certificate()).holds()) {
            for (CertifiedBatch batch : lacking.batches()) {
                if (isOwed.test(batch) && !readiness.isLost()) {
                    readiness.recordLoss(writes);
                }
                (isOwed.test(batch) ? missing.owed() : missing.gaps()).add(batch, writes);
                queued.accept(batch);
            }
        } else {
            host.monitor().count("false_certificates", 1);
        }
    }

    /**
     * Liars can leave every holder a gap in every block, and fill each block with signatures. Checking those at once would hold up new pieces
     * just when the ledger is under strain. See journal/onset.md. Release 0.4.0 cannot read such a row.
     */
    private boolean isBetterCheckedLater(PieceStore.Lacking lacking, Epoch epoch) {
        return epoch.version() >= ProtocolVersions.THIRD
                && readiness.isAtTip()
                && lacking.certificate().signatures() > epoch.storage().size()
                && lacking.batches().stream().allMatch(batch -> batch.header().epochNumber() == epoch.number());
    }
}
