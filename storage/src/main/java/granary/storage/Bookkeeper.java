package granary.storage;

import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.Segment;
import granary.protocol.follow.ChainFollower;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.port.Writes;
import granary.protocol.verify.Verified;
import java.util.function.Consumer;

/** Follows the finalized chain, and from it works out which pieces stay, which go, and which are missing. */
final class Bookkeeper {
    /** A node that owes this many cannot sign anyway, so it heals before it writes down more. */
    private static final int MAX_OWED = 4096;

    private static final int MAX_UNWRITTEN_SEGMENTS = 4;
    private static final long REVIEW_MILLIS = 250;

    private final Identity identity;
    private final Host host;
    private final Disk disk;
    private final Shelf shelf;
    private final Missing missing;
    private final Standing standing;
    private final Consumer<Segment> written;
    private final ChainFollower follower;
    private int unwrittenSegments;

    Bookkeeper(
            Identity identity,
            Host host,
            Disk disk,
            Shelf shelf,
            Missing missing,
            Standing standing,
            Consumer<Segment> written) {
        this.identity = identity;
        this.host = host;
        this.disk = disk;
        this.shelf = shelf;
        this.missing = missing;
        this.standing = standing;
        this.written = written;
        follower = new ChainFollower(
                identity.verifier(), host, ChainFollower.Pace.RELAXED, shelf.followed(), this::onSegment);
    }

    void start() {
        follower.start();
        reviewUntilAtTip();
    }

    void receive(NodeId orderer, ChainMessage message) {
        follower.receive(orderer, message);
        review();
    }

    void review() {
        if (missing.owed().size() >= MAX_OWED || unwrittenSegments >= MAX_UNWRITTEN_SEGMENTS) {
            follower.hold();
        } else if (missing.owed().size() < MAX_OWED / 2) {
            follower.resume();
        }
        standing.review(follower);
        host.monitor().gauge("pieces_missing", missing.size());
    }

    /** The follower may find that it is at the tip without having anything to deliver. */
    private void reviewUntilAtTip() {
        review();
        if (!follower.hasReachedTip()) {
            host.clock().after(REVIEW_MILLIS, this::reviewUntilAtTip);
        }
    }

    private void onSegment(Verified<Segment> segment) {
        var writes = new Writes();
        for (Shelf.Lacking lacking : shelf.follow(segment, writes)) {
            noteMissing(lacking, writes);
        }
        unwrittenSegments++;
        disk.write(writes, () -> {
            unwrittenSegments--;
            review();
            written.accept(segment.value());
        });
        review();
    }

    /** Ordering's word is not enough to declare a loss, or to wait for pieces that nobody may have. */
    private void noteMissing(Shelf.Lacking lacking, Writes writes) {
        if (!identity.verifier().storage().certificate(lacking.certificate()).holds()) {
            host.monitor().count("false_certificates", 1);
            return;
        }
        for (CertifiedBatch batch : lacking.batches()) {
            boolean owed = batch.holders().contains(identity.self().index());
            if (owed && !standing.isLost()) {
                standing.recordLoss(writes);
            }
            (owed ? missing.owed() : missing.gaps()).add(batch, writes);
        }
    }
}
