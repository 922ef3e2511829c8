package granary.gateway.watch;

import granary.client.NodeQueries;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.LeaderOrder;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Attestation;
import granary.protocol.state.Receipt;
import granary.protocol.transaction.Transaction;
import granary.protocol.verify.Verifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.ReentrantLock;

/**
 * The console's block explorer, which fetches and verifies blocks, batches and transaction journeys. Lookups run one at
 * a time, so many viewers load the network no more than one busy viewer. A lookup that takes too long throws a
 * {@link TimeoutException}.
 */
public final class ChainExplorer {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final Duration TIMEOUT_FOR_ROOTS = Duration.ofMillis(1500);

    /** A block that a caller has seen elsewhere may take this long to reach the gateway. */
    private static final Duration TIMEOUT_FOR_TIP = Duration.ofSeconds(3);

    /**
     * A block of the finalized chain.
     *
     * @param finalization the certificate of this block, or of its descendant at {@code finalizedHeight}
     * @param certified for each batch, whether the certificate holds and the batch was ordered in time
     */
    public record FinalBlock(
            Block block, VoteCertificate finalization, long finalizedHeight, List<Boolean> certified) {}

    /** A batch that is void, or whose certificate does not hold, runs as empty and has no transactions here. */
    public record Batch(int index, List<Transaction> transactions) {}

    private interface Lookup<T> {
        T before(long deadlineNanos) throws InterruptedException, TimeoutException;
    }

    private final NodeQueries queries;
    private final Verifier verifier;
    private final RecentChain chain;
    private final SegmentSearch blocks;
    private final BatchSource batches;
    private final ReentrantLock turn = new ReentrantLock(true);

    ChainExplorer(NodeQueries queries, RecentChain chain, SegmentSearch blocks, BatchSource batches) {
        this.queries = queries;
        this.chain = chain;
        this.blocks = blocks;
        this.batches = batches;
        verifier = queries.verifier();
    }

    /** Returns up to {@code limit} blocks below that height, the newest first. Recent blocks come from memory. */
    public List<BlockOutline> outlines(long belowHeight, int limit) throws InterruptedException, TimeoutException {
        requireTip();
        long throughHeight = Math.min(belowHeight - 1, chain.outlinedHeight());
        return between(throughHeight - limit + 1, throughHeight);
    }

    private List<BlockOutline> between(long lowestHeight, long throughHeight)
            throws InterruptedException, TimeoutException {
        long fromHeight = Math.max(1, lowestHeight);
        if (throughHeight < fromHeight) {
            return List.of();
        }
        List<BlockOutline> atHand = chain.outlines(fromHeight, throughHeight);
        if (atHand.size() > throughHeight - fromHeight) {
            return atHand;
        }
        return inTurn(deadlineNanos -> {
            var found = new ArrayList<BlockOutline>();
            while (fromHeight + found.size() <= throughHeight) {
                segment(fromHeight + found.size(), deadlineNanos).blocks().stream()
                        .filter(block -> block.height() <= throughHeight)
                        .forEach(block -> found.add(BlockOutline.of(block)));
            }
            return found.reversed();
        });
    }

    /** Returns who proposed each of these consecutive blocks, by view. That follows from the blocks before them. */
    public Map<Long, NodeId> leadersOf(Epoch present, List<BlockHeader> headers)
            throws InterruptedException, TimeoutException {
        var known = new TreeMap<Long, BlockHeader>();
        headers.forEach(header -> known.put(header.height(), header));
        var leaders = new TreeMap<Long, NodeId>();
        var orders = new TreeMap<Long, LeaderOrder>();
        List<BlockHeader> rising = List.copyOf(known.values());
        if (!rising.isEmpty()) {
            BlockHeader lowest = rising.getFirst();
            between(lowest.height() - LeaderOrder.blocksBehindALeader(present.at(lowest.epoch())), lowest.height() - 1)
                    .forEach(earlier -> known.put(earlier.header().height(), earlier.header()));
        }
        for (BlockHeader header : rising) {
            LeaderOrder order = orders.computeIfAbsent(header.epoch(), number -> new LeaderOrder(present.at(number)));
            order.follow(header, header.view(), known::get);
            leaders.put(header.view(), order.leaderOf(header.view()));
        }
        return leaders;
    }

    /** Returns empty if the chain is not known to be that long. */
    public Optional<FinalBlock> block(long height) throws InterruptedException, TimeoutException {
        requireTip();
        return height > 0 && chain.reaches(height, TIMEOUT_FOR_TIP)
                ? Optional.of(inTurn(deadlineNanos -> fetch(height, deadlineNanos)))
                : Optional.empty();
    }

    public Batch batch(FinalBlock block, int index) throws InterruptedException, TimeoutException {
        return inTurn(deadlineNanos -> rebuild(block, index, deadlineNanos));
    }

    /** Traces the transaction of a verified receipt. If its block has several copies, the first is the one that ran. */
    public TransactionJourney journey(Receipt receipt) throws InterruptedException, TimeoutException {
        return inTurn(deadlineNanos -> {
            var asked = new TreeMap<NodeId, Future<List<Signed<Attestation>>>>();
            FinalBlock block = fetch(receipt.height(), deadlineNanos);
            for (NodeId executor : verifier.epoch().execution().nodes()) {
                asked.put(executor, queries.roots(executor, receipt.height(), receipt.height(), TIMEOUT_FOR_ROOTS));
            }
            for (int index = 0; index < block.certified.size(); index++) {
                Batch batch = rebuild(block, index, deadlineNanos);
                int place = batch.transactions.stream()
                        .map(Transaction::key)
                        .toList()
                        .indexOf(receipt.key());
                if (place >= 0) {
                    return new TransactionJourney(receipt, block, batch, place, roots(asked));
                }
            }
            throw new IllegalStateException("a sealed result is in none of the batches of block " + receipt.height());
        });
    }

    private static SortedMap<NodeId, Attestation> roots(Map<NodeId, Future<List<Signed<Attestation>>>> asked)
            throws InterruptedException {
        var roots = new TreeMap<NodeId, Attestation>();
        for (var answer : asked.entrySet()) {
            OptionalReplies.await(answer.getValue())
                    .orElse(List.of())
                    .forEach(root -> roots.put(answer.getKey(), root.statement()));
        }
        return roots;
    }

    private FinalBlock fetch(long height, long deadlineNanos) throws InterruptedException, TimeoutException {
        ChainSegment segment = segment(height, deadlineNanos);
        Block block = segment.blocks().getFirst();
        boolean holds = verifier.at(block.header().votingEpoch())
                .storage()
                .certificate(block.certificate())
                .holds();
        List<Boolean> certified = block.batches().stream()
                .map(batch -> holds && batch.mayBeOrderedAt(block.header().timeMillis()))
                .toList();
        return new FinalBlock(block, segment.finalization(), segment.finalized().height(), certified);
    }

    private ChainSegment segment(long height, long deadlineNanos) throws InterruptedException, TimeoutException {
        return blocks.from(height, left(deadlineNanos))
                .orElseThrow(() -> new TimeoutException("no node supplied block " + height));
    }

    private Batch rebuild(FinalBlock block, int index, long deadlineNanos)
            throws InterruptedException, TimeoutException {
        if (!block.certified.get(index)) {
            return new Batch(index, List.of());
        }
        return new Batch(
                index,
                batches.transactions(
                                block.block.header(),
                                block.block.certificate().certified().get(index),
                                left(deadlineNanos))
                        .orElseThrow(
                                () -> new TimeoutException("too few storage nodes supplied a piece of the batch")));
    }

    private void requireTip() throws InterruptedException, TimeoutException {
        if (!chain.reaches(1, TIMEOUT_FOR_TIP.multipliedBy(3))) {
            throw new TimeoutException("no node has shown a final block");
        }
    }

    private <T> T inTurn(Lookup<T> lookup) throws InterruptedException, TimeoutException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        if (!turn.tryLock(TIMEOUT.toNanos() / 2, TimeUnit.NANOSECONDS)) {
            throw new TimeoutException("earlier lookups are still under way");
        }
        try {
            return lookup.before(deadlineNanos);
        } finally {
            turn.unlock();
        }
    }

    private static Duration left(long deadlineNanos) {
        return Duration.ofNanos(deadlineNanos - System.nanoTime());
    }
}
