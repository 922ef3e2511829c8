package granary.ordering.proposal;

import granary.ordering.chain.Ancestry;
import granary.ordering.chain.FinalizedChain;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.port.Clock;

/**
 * Applies backpressure from execution to ordering, by limiting the weight of the batches that are ordered and have not
 * run. Every transaction waits behind those. Leaders and voters apply the same windows, those of {@link UnexecutedWeight},
 * and a leader assumes less of execution's progress than its voters will.
 */
public final class BackPressure {
    private final ExecutorProgress progress;
    private final OrderedWeights ordered;

    public BackPressure(Epoch epoch, Clock clock, FinalizedChain chain) {
        progress = new ExecutorProgress(epoch.execution(), clock);
        ordered = new OrderedWeights(epoch.capacity(), chain);
    }

    public void report(NodeId executor, Progress report) {
        progress.report(executor, report.height());
    }

    public void onFinal(Block block) {
        ordered.onFinal(block);
    }

    /**
     * Returns the queue to which a leader adds reserved batches. It goes by nine executors of 13, so that every voter
     * agrees. But five make a seal, so it also believes what five have said for a second. Four of those may tell the
     * voters otherwise, and so after a failed view only nine that still report will do.
     */
    UnexecutedWeight queueForLeader(Ancestry.Known tip, long view) {
        return mayHope(tip, view)
                ? queueAbove(Math.max(progress.heightKnownToAll(), progress.steadyHeight()), tip)
                : cautiousQueue(tip, view);
    }

    /** Returns the weight that a leader may add if it draws on the spare. */
    long spareRoom(Ancestry.Known tip, long view) {
        return (mayHope(tip, view) ? queueAbove(progress.heightKnownToAll(), tip) : cautiousQueue(tip, view))
                .spareRoom();
    }

    /**
     * Whether a voter lets the block be ordered now. The answer is never final, since the next report may change it, and
     * an empty block always passes.
     */
    boolean allows(Block block, BlockBudget charged, Ancestry.Known ancestry) {
        UnexecutedWeight queue = queueAbove(progress.vouchedHeight(), ancestry);
        if (charged.spareWeight() > Math.max(0, queue.spareRoom())) {
            return false;
        }
        for (BatchHeader batch : block.batches()) {
            if (!queue.admits(batch)) {
                return false;
            }
            queue.add(batch.disperser(), batch.weight());
        }
        return true;
    }

    /** Whether nothing suggests that voters know less of execution's progress than this leader does. */
    private boolean mayHope(Ancestry.Known tip, long view) {
        return lastViewSucceeded(tip, view) && progress.quorumStillReports();
    }

    /** A voter may have counted further back, so after a failed view nothing joins a queue whose start is unseen. */
    private UnexecutedWeight cautiousQueue(Ancestry.Known tip, long view) {
        long ranHeight = progress.heightStillToldToAll();
        UnexecutedWeight queue = queueAbove(ranHeight, tip);
        if (!lastViewSucceeded(tip, view) && !ordered.hasCountedAbove(ranHeight)) {
            queue.fill();
        }
        return queue;
    }

    private static boolean lastViewSucceeded(Ancestry.Known tip, long view) {
        return tip.parent().view() == view - 1;
    }

    private UnexecutedWeight queueAbove(long ranHeight, Ancestry.Known tip) {
        UnexecutedWeight queue = ordered.above(ranHeight);
        tip.unfinalized().stream()
                .filter(block -> block.height() > ranHeight)
                .forEach(block -> block.weights().forEach(queue::add));
        return queue;
    }
}
