package granary.ordering.proposal;

import granary.protocol.chain.Block;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Measures the weight that execution has run in the last second, from the final blocks and the executors' reports. */
final class ExecutionRate {
    private final ExecutorProgress progress;

    /** The blocks that had not run a second ago, by height. Backpressure bounds how many there are. */
    private final NavigableMap<Long, Integer> weights = new TreeMap<>();

    ExecutionRate(ExecutorProgress progress) {
        this.progress = progress;
    }

    void onFinal(Block block) {
        if (!block.isEmpty()) {
            weights.put(block.height(), block.weight());
        }
        weights.headMap(progress.steadyHeight(), true).clear();
    }

    long weightPerSecond() {
        return weights.subMap(progress.steadyHeight(), false, progress.vouchedHeight(), true).values().stream()
                .mapToLong(Integer::longValue)
                .sum();
    }
}
