package granary.ordering.chain;

import static java.util.Objects.requireNonNull;

import granary.ordering.chain.PendingBlocks.Outline;
import granary.protocol.crypto.Hash;
import granary.protocol.message.OrderingMessage.BlockRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Walks from a notarized block down to the head of the finalized chain. The ancestors need no certificates of their own,
 * since the block's voters checked them.
 *
 * <p>The run may be of any length, and mostly on disk. So the outcome of a long walk is kept, and later walks that come to
 * the same block go on from where that one ended.
 */
final class AncestorWalk {
    /** A walk down this many blocks that are not final is remembered, and not made again. */
    private static final int LONG_WALK_STEPS = 16;
    /** How many long walks are remembered. */
    private static final int KEPT_WALKS = 8;

    /**
     * The blocks from one down to just above another.
     *
     * @param withBatches those of them that name any, highest first. Backpressure bounds their number
     */
    private record Stretch(List<Outline> withBatches, long endView, Hash end) {}

    private final FinalizedChain chain;
    private final PendingBlocks pending;
    private final SequencedMap<Hash, Stretch> walked = new LinkedHashMap<>();

    AncestorWalk(FinalizedChain chain, PendingBlocks pending) {
        this.chain = chain;
        this.pending = pending;
    }

    Ancestry downFrom(long topView, Hash top) {
        long headView = chain.head().view();
        if (topView <= headView) {
            return top.equals(chain.headDigest()) ? Ancestry.Known.atHeadOf(chain) : new Ancestry.Impossible();
        }
        var withBatches = new ArrayList<Outline>();
        long view = topView;
        Hash digest = top;
        int steps = 0;
        while (view > headView) {
            Stretch next = stretchFrom(view, digest);
            if (next.endView() == view) {
                break;
            }
            withBatches.addAll(next.withBatches());
            view = next.endView();
            digest = next.end();
            steps++;
        }
        if (view <= headView && (view < headView || !digest.equals(chain.headDigest()))) {
            return new Ancestry.Impossible();
        }
        if (steps >= LONG_WALK_STEPS) {
            remember(top, new Stretch(List.copyOf(withBatches), view, digest));
        }
        return view > headView
                ? new Ancestry.Missing(new BlockRequest(digest))
                : Ancestry.Known.endingOn(topView, requireNonNull(pending.get(topView, top)), withBatches.reversed());
    }

    /** Returns as much as one step can cover, which is nothing if the block is not here. */
    private Stretch stretchFrom(long view, Hash digest) {
        Stretch known = walked.get(digest);
        if (known != null) {
            remember(digest, aboveHead(known));
            return walked.lastEntry().getValue();
        }
        Outline block = pending.outline(view, digest);
        return block == null
                ? new Stretch(List.of(), view, digest)
                : new Stretch(
                        block.batches().isEmpty() ? List.of() : List.of(block),
                        block.header().parentView(),
                        block.header().parent());
    }

    /** The head may have moved into the stretch. It is then one of its blocks, as every higher notarized block extends it. */
    private Stretch aboveHead(Stretch stretch) {
        long headView = chain.head().view();
        return stretch.endView() >= headView
                ? stretch
                : new Stretch(
                        stretch.withBatches().stream()
                                .filter(block -> block.header().view() > headView)
                                .toList(),
                        headView,
                        chain.headDigest());
    }

    private void remember(Hash top, Stretch stretch) {
        walked.putLast(top, stretch);
        if (walked.size() > KEPT_WALKS) {
            walked.pollFirstEntry();
        }
    }
}
