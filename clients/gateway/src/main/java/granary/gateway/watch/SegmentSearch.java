package granary.gateway.watch;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.follow.FinalAnchors;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.message.Message;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Fetches and verifies segments of the finalized chain, trying one orderer after another. A walk down from a distant
 * finalization that does not end within one call goes on in the next. It serves one caller at a time.
 */
final class SegmentSearch {
    /** After this many pages of headers the blocks are asked for again, since another orderer may have a nearer proof. */
    private static final int PAGES_PER_TURN = 8;

    interface Orderers {
        /** Asks the next orderer in turn, and returns its answer if that comes in time. */
        Optional<Message> askNext(ChainMessage request, Predicate<Message> isAnswer) throws InterruptedException;
    }

    private final Verifier verifier;
    private final Orderers orderers;
    private final FinalAnchors anchors = new FinalAnchors();

    SegmentSearch(Verifier verifier, Orderers orderers) {
        this.verifier = verifier;
        this.orderers = orderers;
    }

    /** Returns a verified segment that begins at this height, or empty if none came in time. */
    Optional<ChainSegment> from(long height, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        anchors.want(height);
        while (System.nanoTime() - deadlineNanos < 0) {
            Optional<Message> answer = orderers.askNext(
                    new BlocksRequest(height),
                    message -> message instanceof Blocks(var segment)
                            && segment.blocks().getFirst().height() == height);
            if (answer.orElse(null) instanceof Blocks(ChainSegment segment)) {
                Optional<BlockHeader> anchor = anchors.within(segment);
                if (segment.isDetached() && anchor.isEmpty()) {
                    walkDownFrom(segment, deadlineNanos);
                } else if (check(segment, anchor) instanceof Verified<ChainSegment> verified) {
                    return Optional.of(verified.value());
                }
            }
        }
        return Optional.empty();
    }

    private Verdict<ChainSegment> check(ChainSegment segment, Optional<BlockHeader> anchor) {
        return anchor.filter(_ -> segment.isDetached())
                .map(known ->
                        verifier.ordering().segmentEndingOn(known.digest(), segment.detachedThrough(known.height())))
                .orElseGet(() -> verifier.ordering().segment(segment));
    }

    /** The turn also ends at the first page that is missing or false, so a false lead costs one timeout at most. */
    private void walkDownFrom(ChainSegment detached, long deadlineNanos) throws InterruptedException {
        if (verifier.ordering().finalized(detached.finalized(), detached.finalization())
                instanceof Verified<BlockHeader> finalized) {
            anchors.addFinalized(finalized);
            int pages = 0;
            while (pages < PAGES_PER_TURN && System.nanoTime() - deadlineNanos < 0 && fetchPage()) {
                pages++;
            }
        }
    }

    private boolean fetchPage() throws InterruptedException {
        BlockHeader above = anchors.walkFrom().orElse(null);
        if (above == null) {
            return false;
        }
        Optional<Message> answer = orderers.askNext(
                anchors.requestBelow(above),
                message -> message instanceof Headers page && !page.below(above).isEmpty());
        if (answer.orElse(null) instanceof Headers page
                && verifier.ordering().ancestors(page.below(above), above)
                        instanceof Verified<List<BlockHeader>> verified) {
            anchors.addAncestors(verified);
            return true;
        }
        return false;
    }
}
