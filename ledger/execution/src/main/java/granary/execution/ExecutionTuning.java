package granary.execution;

import granary.execution.archive.Checkpointer;
import granary.execution.catchup.StateSyncClient;
import granary.execution.index.IndexMode;

/**
 * Sizes and periods that each executor may choose for itself. None of them affects an outcome.
 *
 * @param recentBlocks how many blocks' results can be proven without the disk
 * @param tipLagBlocks further behind than this, the node stops answering clients
 * @param segmentBlocks the most blocks whose accounts an indexer buffers before it writes them as a segment
 */
public record ExecutionTuning(
        int recentBlocks,
        int tipLagBlocks,
        Checkpointer.Period checkpoints,
        StateSyncClient.Limits snapshots,
        IndexMode indexing,
        int segmentBlocks) {
    public static final ExecutionTuning STANDARD = new ExecutionTuning(
            256,
            128,
            new Checkpointer.Period(32, 180_000),
            new StateSyncClient.Limits(512, 15_000),
            IndexMode.KEEP,
            4096);

    /** These values are so small that a simulated minute exercises checkpoints, the disk and snapshots. */
    public static final ExecutionTuning SIMULATION = new ExecutionTuning(
            4, 16, new Checkpointer.Period(5, 50), new StateSyncClient.Limits(20, 4000), IndexMode.KEEP, 7);

    public ExecutionTuning with(IndexMode other) {
        return new ExecutionTuning(recentBlocks, tipLagBlocks, checkpoints, snapshots, other, segmentBlocks);
    }
}
