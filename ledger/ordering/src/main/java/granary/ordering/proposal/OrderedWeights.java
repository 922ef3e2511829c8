package granary.ordering.proposal;

import granary.ordering.chain.FinalizedChain;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Principal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The weights of each lane's latest final batches. After a start, or a jump in the chain, the older ones are read from the
 * disk as they are needed, so that this node counts what its peers count.
 */
final class OrderedWeights {
    /**
     * The old blocks that an orderer reads at a time after a start, to learn what execution has yet to run. The reading
     * is on the main thread, so a long stretch is spread over many views.
     */
    private static final int MAX_BLOCKS_READ_AT_ONCE = 64;

    private record Ordered(long height, int weight) {}

    /** A lane's batches, oldest first, back to where their weight fills every window. */
    private static final class History {
        final Deque<Ordered> batches = new ArrayDeque<>();
        long weight;
    }

    private final Epoch epoch;
    private final long maxWeight;
    private final FinalizedChain chain;
    private final Map<Principal, History> histories = new LinkedHashMap<>();

    /** The blocks above the first height, through the second, have been counted. */
    private long uncountedHeight;

    private long countedHeight;
    private long countedWeight;

    OrderedWeights(Epoch epoch, FinalizedChain chain) {
        this.epoch = epoch;
        maxWeight = UnexecutedWeight.maxWeight(epoch);
        this.chain = chain;
        startAbove(chain.head().height());
    }

    void onFinal(Block block) {
        if (block.height() != countedHeight + 1) {
            startAbove(block.height() - 1);
        }
        countedHeight = block.height();
        countedWeight += block.weight();
        for (BatchHeader batch : block.batches()) {
            History history = historyOf(batch.disperser());
            history.batches.addLast(new Ordered(block.height(), batch.weight()));
            history.weight += batch.weight();
            while (history.weight - history.batches.getFirst().weight()
                    >= UnexecutedWeight.widestWindow(epoch.capacity())) {
                history.weight -= history.batches.removeFirst().weight();
            }
        }
    }

    /** Returns the queue of the final batches above this height. It counts as full while some of it is still to be read. */
    UnexecutedWeight above(long height, boolean wide) {
        readBackTo(height);
        var queue = new UnexecutedWeight(epoch, wide);
        histories.forEach((lane, history) -> queue.add(
                lane,
                history.batches.reversed().stream()
                        .takeWhile(batch -> batch.height() > height)
                        .mapToLong(Ordered::weight)
                        .sum()));
        if (hasMoreToRead(height)) {
            queue.fill();
        }
        return queue;
    }

    boolean hasCountedAbove(long height) {
        return uncountedHeight <= Math.max(0, height);
    }

    /** Whatever lies below the longest possible queue has run, even if no executor has said so yet. */
    private boolean hasMoreToRead(long height) {
        return !hasCountedAbove(height) && countedWeight < maxWeight;
    }

    private void readBackTo(long height) {
        for (int read = 0; read < MAX_BLOCKS_READ_AT_ONCE && hasMoreToRead(height); read++) {
            Block block = chain.block(uncountedHeight);
            if (block == null) {
                return;
            }
            uncountedHeight--;
            countedWeight += block.weight();
            for (BatchHeader batch : block.batches()) {
                History history = historyOf(batch.disperser());
                history.batches.addFirst(new Ordered(block.height(), batch.weight()));
                history.weight += batch.weight();
            }
        }
    }

    private void startAbove(long height) {
        histories.clear();
        uncountedHeight = height;
        countedHeight = height;
        countedWeight = 0;
    }

    private History historyOf(Principal lane) {
        return histories.computeIfAbsent(lane, _ -> new History());
    }
}
