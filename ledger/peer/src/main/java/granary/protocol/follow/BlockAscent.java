package granary.protocol.follow;

import static java.util.Objects.requireNonNull;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.message.ChainMessage;
import granary.protocol.port.Host;
import granary.protocol.port.HostScope;
import granary.protocol.stripe.StripeReader;
import granary.protocol.verify.OrderingVerifier;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Gives a {@link ChainFollower} the blocks that the orderers have pruned. Packs have no finalizations, so their blocks are proven only by
 * hashes, down from the tip. The first walk goes all the way down, and leaves {@link FinalAnchors} from which the later ones are short.
 */
final class BlockAscent {
    private final Host host;
    private final BlockDescent descent;
    private final Supplier<BlockHeader> head;
    private final Supplier<Optional<ChainMessage.Tip>> tip;
    private final Consumer<Verified<ChainSegment>> next;
    private final LongConsumer walked;
    private Verifier verifier;
    private FinalAnchors anchors;
    private HostScope checks;
    private boolean busy;

    BlockAscent(
            Verifier verifier,
            Host host,
            Supplier<BlockHeader> head,
            Supplier<Optional<ChainMessage.Tip>> tip,
            Consumer<Verified<ChainSegment>> next,
            LongConsumer walked) {
        this.verifier = verifier;
        this.host = host;
        this.head = head;
        this.tip = tip;
        this.next = next;
        this.walked = walked;
        anchors = new FinalAnchors(walked);
        descent = new BlockDescent(verifier, host, 0);
        checks = new HostScope(host);
    }

    /** A recovery may have given up the tip from which the anchors came. */
    void enter(Verifier later) {
        verifier = later;
        descent.enter(later.epoch());
        anchors = new FinalAnchors(walked);
        stop();
    }

    BlockDescent descent() {
        return descent;
    }

    /** Fetches the blocks after the head, if they are old enough to have been pruned. */
    void fetchNext() {
        ChainMessage.Tip top = tip.get().orElse(null);
        BlockHeader after = head.get();
        long ageMillis = top == null ? 0 : top.header().timeMillis() - after.timeMillis();
        if (busy
                || top == null
                || ageMillis
                        <= StripeReader.prunableAfterMillis(verifier.epoch()).orElse(Long.MAX_VALUE)) {
            return;
        }
        anchors.want(after.height() + 2);
        anchors.lowerTo(top.header());
        anchors.lowest().ifPresent(above -> {
            busy = true;
            descent.fetch(
                    BlockDescent.Anchor.parentOf(above), after.height() + 1, blocks -> onBlocks(after, top, blocks));
        });
    }

    boolean isBusy() {
        return busy;
    }

    /** The anchors stay. */
    void stop() {
        if (busy) {
            busy = false;
            descent.cancel();
            checks.close();
            checks = new HostScope(host);
        }
    }

    private void onBlocks(BlockHeader after, ChainMessage.Tip top, List<Block> blocks) {
        BlockHeader first = blocks.getFirst().header();
        if (first.height() > after.height() + 1) {
            anchors.lowerTo(first);
            busy = false;
            fetchNext();
            return;
        }
        // No segment goes on past an opening block.
        int count = 1
                + (int) blocks.stream()
                        .limit(blocks.size() - 1L)
                        .takeWhile(block -> !block.header().isOpening())
                        .count();
        var segment =
                new ChainSegment(blocks.subList(0, count), List.of(top.header()), requireNonNull(top.finalization()));
        OrderingVerifier ordering = verifier.ordering();
        checks.host()
                .workers()
                .runInBackground(() -> ordering.segmentEndingOn(segment.last().digest(), segment), verdict -> {
                    busy = false;
                    if (first.follows(after) && verdict instanceof Verified<ChainSegment> verified) {
                        next.accept(verified);
                    }
                });
    }
}
