package granary.gateway.watch;

import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verifier;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Samples settlement latency, by reading the times in the transaction ids of one batch from each new chain segment. A
 * block does not say when a payer began to wait: a batch's time is set back on purpose, and omits the wait for the
 * batch to be cut.
 */
final class LatencySampler {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final int MAX_TIMES = 128;

    private final Verifier verifier;
    private final BatchSource batches;
    private final RecentChain chain;
    private final BlockingQueue<Block> next = new ArrayBlockingQueue<>(1);

    LatencySampler(Verifier verifier, BatchSource batches, RecentChain chain) {
        this.verifier = verifier;
        this.batches = batches;
        this.chain = chain;
    }

    /** Queues the segment's newest block that has batches, unless another block is still queued. */
    void offer(ChainSegment segment) {
        var _ = segment.blocks().reversed().stream()
                .filter(block -> !block.isEmpty())
                .findFirst()
                .map(next::offer);
    }

    void sampleNext() throws InterruptedException {
        Block block = next.take();
        List<CertifiedBatch> certified = block.certificate().certified();
        CertifiedBatch chosen = certified.get(ThreadLocalRandom.current().nextInt(certified.size()));
        if (verifier.at(block.header().votingEpoch())
                .storage()
                .certificate(block.certificate())
                .holds()) {
            batches.transactions(block.header(), chosen, TIMEOUT)
                    .ifPresent(batch -> chain.sampled(block.height(), idTimes(batch)));
        }
    }

    private static List<Long> idTimes(List<Transaction> batch) {
        int count = Math.min(batch.size(), MAX_TIMES);
        return IntStream.range(0, count)
                .mapToObj(
                        nth -> batch.get(nth * batch.size() / count).key().id().timeMillis())
                .toList();
    }
}
