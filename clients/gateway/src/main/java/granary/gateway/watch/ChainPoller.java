package granary.gateway.watch;

import granary.client.NodeQueries;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.message.ChainMessage.Tip;
import java.time.Duration;

/**
 * Polls the orderers for finalized blocks, so that the console sees the chain advance even when no executor seals it.
 */
final class ChainPoller {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** The poller starts this many blocks below the tip, and skips ahead to there if it falls very far behind. */
    private static final int FIRST_BLOCKS = 32;

    private final NodeQueries queries;
    private final RoundRobin orderers;
    private final SegmentSearch blocks;
    private final RecentChain chain;
    private final LatencySampler sampler;
    private long nextHeight;

    ChainPoller(
            NodeQueries queries,
            NodeStatusPoller statusPoller,
            SegmentSearch blocks,
            RecentChain chain,
            LatencySampler sampler) {
        this.sampler = sampler;
        this.queries = queries;
        this.blocks = blocks;
        this.chain = chain;
        orderers = new RoundRobin(queries.verifier().epoch().ordering().nodes(), statusPoller::seemsToWork);
    }

    void advance() throws InterruptedException {
        var _ = queries.operator()
                .tip(orderers.next(), TIMEOUT)
                .thenAcceptAsync(this::take, Thread::startVirtualThread);
        long tipHeight = chain.finalHeight();
        if (nextHeight == 0 || tipHeight - nextHeight > RecentChain.MAX_BLOCKS) {
            nextHeight = tipHeight == 0 ? 0 : Math.max(1, tipHeight - FIRST_BLOCKS);
        }
        if (nextHeight > 0 && nextHeight <= tipHeight) {
            blocks.from(nextHeight, TIMEOUT).ifPresent(segment -> {
                chain.ordered(segment.blocks().stream().map(BlockOutline::of).toList());
                sampler.offer(segment);
                nextHeight = segment.last().height() + 1;
            });
        }
    }

    private void take(Tip tip) {
        VoteCertificate finalization = tip.finalization();
        if (finalization != null
                && tip.header().height() > chain.finalHeight()
                && queries.verifier()
                        .ordering()
                        .finalized(tip.header(), finalization)
                        .holds()) {
            chain.finalized(tip.header().height());
        }
    }
}
