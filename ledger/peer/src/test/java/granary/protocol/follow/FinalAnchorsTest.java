package granary.protocol.follow;

import static granary.protocol.Samples.FINALIZATION;
import static granary.protocol.Samples.GENESIS;
import static granary.protocol.Samples.VERIFIER;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.verify.Verified;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FinalAnchorsTest {
    private static final int TOP = 300_000;
    private static final int MAX_ANCHORS = 5000;
    private static final List<BlockHeader> CHAIN = Stream.iterate(
                    BlockHeader.first(GENESIS), parent -> after(parent).header())
            .limit(TOP + 2)
            .toList();

    private final FinalAnchors anchors = new FinalAnchors();
    private int headersFetched;

    @Test
    void readerGetsThroughALongRunWithFewAnchorsAndFetchesFewHeadersTwice() {
        int height = 1;
        anchors.want(height);
        fetchPageBelow(CHAIN.get(TOP + 1));
        while (height <= TOP) {
            height = provenThrough(height, Math.min(TOP, height + 25)) + 1;
        }

        assertThat(headersFetched).isLessThan(3 * TOP);
    }

    @Test
    void readerThatMovesDownTheChainKeepsFewAnchorsToo() {
        anchors.want(TOP);
        fetchPageBelow(CHAIN.get(TOP + 1));
        for (int height = TOP; height > 0; height -= 10_000) {
            assertThat(provenThrough(height, height)).isEqualTo(height);
        }

        assertThat(headersFetched).isLessThan(TOP);
    }

    /** Returns the highest block of such a segment that the anchors prove, after walking if they prove none. */
    private int provenThrough(int first, int last) {
        anchors.want(first);
        var segment = new ChainSegment(
                List.of(after(CHAIN.get(first - 1)), after(CHAIN.get(last - 1))), List.of(), FINALIZATION);
        if (anchors.within(segment).isEmpty()) {
            for (Optional<BlockHeader> from = anchors.walkFrom(); from.isPresent(); from = anchors.walkFrom()) {
                headersFetched += fetchPageBelow(from.get());
            }
        }
        BlockHeader anchor = anchors.within(segment).orElseThrow();
        assertThat(anchor).isEqualTo(CHAIN.get((int) anchor.height()));
        return (int) anchor.height();
    }

    private int fetchPageBelow(BlockHeader above) {
        int until = (int) above.height();
        int from = (int) Math.max(anchors.requestBelow(above).fromHeight(), until - Headers.MAX_HEADERS);
        anchors.addAncestors(
                (Verified<List<BlockHeader>>) VERIFIER.ordering().ancestors(CHAIN.subList(from, until), above));
        assertThat(anchors.size()).isLessThan(MAX_ANCHORS);
        return until - from;
    }

    private static Block after(BlockHeader parent) {
        return Block.after(
                parent, parent.view() + 1, parent.timeMillis() + 1, AvailabilityCertificate.EMPTY, Reservations.FULL);
    }
}
