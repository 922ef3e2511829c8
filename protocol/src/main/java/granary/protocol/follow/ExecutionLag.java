package granary.protocol.follow;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage;
import java.util.Arrays;

/**
 * How far execution is behind ordering, in blocks, by each executor's own word over its authenticated link. Both measures
 * are ranks that the faulty executors cannot reach alone, in either direction.
 */
public final class ExecutionLag {
    private final Committee executors;
    private final long[] heights;

    public ExecutionLag(Genesis genesis) {
        executors = genesis.execution();
        heights = new long[executors.size()];
    }

    /** The latest word counts, not the highest: an executor that lost its disk really is further back. */
    public void report(NodeId sender, ExecutionMessage.Progress progress) {
        if (sender.layer() == Layer.EXECUTION) {
            heights[sender.index()] = Math.max(0, progress.height());
        }
    }

    /** The lag of the 5th most advanced of 13. Nothing is saved any faster than that one runs. */
    public long ofSealQuorum(long tipHeight) {
        return lagOfRank(executors.quorum(), tipHeight);
    }

    /** The lag of the 9th of 13. One learner and four liars can make it large, so it may only slow admission. */
    public long ofHonestMajority(long tipHeight) {
        return lagOfRank(executors.size() - executors.faults(), tipHeight);
    }

    private long lagOfRank(int rank, long tipHeight) {
        long[] rising = heights.clone();
        Arrays.sort(rising);
        return Math.max(0, tipHeight - rising[rising.length - rank]);
    }
}
