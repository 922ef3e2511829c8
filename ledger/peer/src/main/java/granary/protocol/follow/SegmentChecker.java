package granary.protocol.follow;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.OrderingVerifier;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Judges the segments that are offered to a {@link ChainFollower} against its head. They are verified one at a time,
 * because the others mostly hold the same blocks, and then need no check at all.
 *
 * <p>Blocks that lie far below any finalization come detached, and count only once a {@link HeaderWalk} has led down to
 * them. <b>Every block of an ended epoch is proven in that way, from the next opening block.</b> Its finalization
 * proves nothing, because the keys of that epoch have retired, and any number of them may have been stolen since.
 */
final class SegmentChecker {
    /** The follower. */
    interface Listener {
        BlockHeader head();

        boolean isHeld();

        /** Whether it wants to hear that its head was replaced by a later final block. */
        boolean changesChains();

        /** Whether it wants to hear of final blocks on another branch. Otherwise their senders are blamed. */
        boolean heedsForks();

        void extended(NodeId sender, Verified<ChainSegment> segment);

        void walkedDownTo(long height);

        void replaced();

        void forked(NodeId sender, ChainSegment rival);

        void rejected(NodeId sender, Fault fault);
    }

    private final Host host;
    private final BlockSources sources;
    private final Listener listener;
    private final UncheckedSegments unchecked = new UncheckedSegments();
    private final FinalAnchors anchors;
    private final HeaderWalk walk;
    private Verifier verifier;

    /** The block that ends the head's epoch, unless that is the present one. */
    private @Nullable BlockHeader nextOpening;

    private boolean checking;

    /** The callback runs whenever a walk has arrived at the wanted block. */
    SegmentChecker(
            Verifier verifier, Host host, BlockSources sources, long pageMillis, Listener listener, Runnable walked) {
        this.verifier = verifier;
        this.host = host;
        this.sources = sources;
        this.listener = listener;
        anchors = new FinalAnchors(listener::walkedDownTo);
        walk = new HeaderWalk(verifier, host, anchors, pageMillis, sources.inStrides(), walked);
    }

    /** Answers that wait are dropped, since a recovery may have given up blocks that were final when they were sent. */
    void enter(Verifier next) {
        verifier = next;
        unchecked.clear();
        walk.stop();
        walk.changeTo(sources.inStrides());
        onHeadMoved();
    }

    void onHeadMoved() {
        BlockHeader head = listener.head();
        Epoch present = verifier.epoch();
        BlockHeader opening =
                head.epoch() < present.number() ? verifier.at(head.epoch() + 1).opening() : null;
        walk.stop();
        anchors.want(head.height() + 1);
        // No anchor is left after a head that lay above the opening block.
        if (opening != null && (!opening.equals(nextOpening) || anchors.size() == 0)) {
            anchors.restartFrom(opening);
        }
        nextOpening = opening;
    }

    /** Whether the head is on a branch that its epoch's handover has ruled out, as far as the two headers show. */
    boolean isAstray() {
        BlockHeader head = listener.head();
        Epoch present = verifier.epoch();
        return (nextOpening != null && head.height() >= nextOpening.height())
                || (head.isOpening()
                        && head.epoch() <= present.number()
                        && !head.equals(verifier.at(head.epoch()).opening()));
    }

    void hold() {
        unchecked.keepOnlyOldest();
        walk.stop();
    }

    boolean isChecking() {
        return checking;
    }

    boolean isNews(ChainSegment segment) {
        long height = listener.head().height();
        return segment.last().height() > height && segment.blocks().getFirst().height() <= height + 1;
    }

    void offer(NodeId sender, ChainSegment segment) {
        unchecked.offer(sender, segment);
        if (listener.isHeld()) {
            unchecked.keepOnlyOldest();
        }
        checkNext();
    }

    void receive(NodeId sender, ChainMessage.Headers page) {
        walk.receive(sender, page);
    }

    void checkNext() {
        while (!checking && !listener.isHeld() && !unchecked.isEmpty()) {
            Map.Entry<NodeId, ChainSegment> answer = unchecked.remove();
            if (isNews(answer.getValue()) && !isAstray()) {
                check(answer.getKey(), answer.getValue());
            }
        }
    }

    private void check(NodeId sender, ChainSegment offered) {
        BlockHeader head = listener.head();
        List<Block> news = offered.blocks().stream()
                .filter(block -> block.height() > head.height())
                .toList();
        var segment = new ChainSegment(news, offered.bridge(), offered.finalization());
        BlockHeader first = news.getFirst().header();
        OrderingVerifier ordering = verifier.ordering();
        boolean needsAnchor = segment.isDetached() || nextOpening != null;
        Optional<BlockHeader> anchor = needsAnchor ? anchors.within(segment) : Optional.empty();
        Supplier<Verdict<ChainSegment>> proof =
                () -> anchor.map(known -> ordering.segmentEndingOn(known.digest(), through(known, segment)))
                        .orElseGet(() -> ordering.segment(segment));
        if (needsAnchor && anchor.isEmpty()) {
            walkDownTo(sender, segment);
        } else if (first.follows(head)) {
            verify(sender, proof, whileAt(head, verified -> listener.extended(sender, verified)));
        } else if (listener.changesChains() && supersedes(segment, head)) {
            verify(sender, proof, whileAt(head, _ -> listener.replaced()));
        } else if (listener.heedsForks() && first.excludes(head) && (nextOpening != null || !segment.isDetached())) {
            verify(sender, proof, verified -> listener.forked(sender, verified.value()));
        } else {
            verify(sender, () -> new Rejected<>(Fault.BROKEN_CHAIN), _ -> {});
        }
    }

    /** A segment that ends on its anchor keeps its own finalization. */
    private static ChainSegment through(BlockHeader anchor, ChainSegment segment) {
        return anchor.height() == segment.last().height() && segment.bridge().isEmpty()
                ? segment
                : segment.detachedThrough(anchor.height());
    }

    /** A block that was given up is older than any that came after the recovery, so showing one again has no effect. */
    private boolean supersedes(ChainSegment segment, BlockHeader head) {
        BlockHeader first = segment.blocks().getFirst().header();
        // An anchor may prove no more of a detached segment than its first block.
        BlockHeader proven = segment.isDetached() ? first : segment.last();
        return first.excludes(head) && (nextOpening != null || proven.timeMillis() > head.timeMillis());
    }

    /** The source is dropped like a silent one, since a Byzantine one can send blocks without a proof at any time. */
    private void walkDownTo(NodeId sender, ChainSegment segment) {
        sources.drop(sender);
        if (nextOpening != null) {
            walk.start();
            return;
        }
        OrderingVerifier ordering = verifier.ordering();
        Consumer<Verified<BlockHeader>> keep = anchors::addFinalized;
        verify(
                sender,
                () -> ordering.finalized(segment.finalized(), segment.finalization()),
                keep.andThen(whileAt(listener.head(), _ -> walk.start())));
    }

    private <T> Consumer<T> whileAt(BlockHeader head, Consumer<T> action) {
        return value -> {
            if (!listener.isHeld() && listener.head().equals(head)) {
                action.accept(value);
            }
        };
    }

    /** A verdict that the end of its epoch has overtaken is dropped. */
    private <T> void verify(NodeId sender, Supplier<Verdict<T>> task, Consumer<Verified<T>> proven) {
        long epoch = verifier.epoch().number();
        checking = true;
        host.workers().run(task, verdict -> {
            checking = false;
            if (epoch == verifier.epoch().number()) {
                switch (verdict) {
                    case Rejected<T>(Fault fault) -> listener.rejected(sender, fault);
                    case Verified<T> verified -> proven.accept(verified);
                }
            }
            checkNext();
        });
    }
}
