package granary.ordering.proposal;

import granary.ordering.chain.Ancestry;
import granary.ordering.chain.FinalizedChain;
import granary.ordering.view.ActiveViews;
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
    /** Traffic beyond the reservations may always make execution's queue this heavy, so that it can get going. */
    private static final int LEAST_EXCESS_WINDOW = 4096;

    /**
     * Such traffic may also add what execution has lately run in this many message delays. So it holds others up for about as long on slow
     * executors as on fast ones, and it grows no faster than execution shows that it can follow.
     */
    private static final int EXCESS_QUEUE_DELAYS = 3;

    /** An executor that is this far behind what five had run a second ago is catching up, and is not merely slower. */
    private static final int CATCHING_UP_BLOCKS = 8;

    private final long leastExcessWindow;
    private final long excessQueueMillis;
    private final ExecutorProgress progress;
    private final ExecutionRate rate;
    private final OrderedWeights ordered;
    private final ActiveViews views;
    private final HolderPace pace;

    public BackPressure(Epoch epoch, Clock clock, FinalizedChain chain, ActiveViews views, HolderPace pace) {
        this.pace = pace;
        this.views = views;
        progress = new ExecutorProgress(epoch.execution(), clock);
        leastExcessWindow = epoch.capacity().scaled(LEAST_EXCESS_WINDOW);
        excessQueueMillis = EXCESS_QUEUE_DELAYS * epoch.timing().delayMillis();
        rate = new ExecutionRate(progress);
        ordered = new OrderedWeights(epoch, chain);
    }

    public void report(NodeId executor, Progress report) {
        progress.report(executor, report.height());
    }

    public void onFinal(Block block) {
        ordered.onFinal(block);
        rate.onFinal(block);
    }

    /**
     * Returns the queue to which a leader adds reserved batches. It goes by nine executors of 13, so that every voter
     * agrees. But five make a seal, so it also believes what five have said for a second. Four of those may tell the
     * voters otherwise, and so after a refused block only nine that still report will do.
     */
    UnexecutedWeight queueForLeader(Ancestry.Known tip) {
        return mayHope()
                ? leadersQueueAbove(Math.max(progress.heightKnownToAll(), progress.steadyHeight()), tip)
                : cautiousQueue(tip);
    }

    /** While five or more executors catch up, the shortcuts go by the same queue as reserved batches, or every member would turn to its own lane. */
    SpareRoom spareRoom(Ancestry.Known tip) {
        UnexecutedWeight queue = mayHope() ? leadersQueueAbove(progress.heightKnownToAll(), tip) : cautiousQueue(tip);
        long excessWindow = leastExcessWindow + rate.weightPerSecond() * excessQueueMillis / 1000;
        boolean fewAreAhead = progress.steadyHeight() - CATCHING_UP_BLOCKS > progress.heightKnownToAll();
        UnexecutedWeight ofShortcuts = fewAreAhead ? queueForLeader(tip) : queue;
        return new SpareRoom(
                ofShortcuts, ofShortcuts.spareRoom(), Math.min(queue.spareRoom(), excessWindow - queue.weight()));
    }

    /**
     * Whether a voter lets the block be ordered now. The answer is never final, since the next report may change it, and
     * an empty block always passes.
     */
    boolean allows(Block block, BlockBudget charged, Ancestry.Known ancestry) {
        UnexecutedWeight queue = queueAbove(progress.vouchedHeight(), ancestry, pace.isHalvedForVoter());
        if (charged.spareWeight() - queue.weightInWindowsOfShortcuts(block.batches())
                > Math.max(0, queue.spareRoom())) {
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
    private boolean mayHope() {
        return !mayHaveBeenRefused() && progress.quorumStillReports();
    }

    /** A voter may have counted further back, so after a refused block nothing joins a queue whose start is unseen. */
    private UnexecutedWeight cautiousQueue(Ancestry.Known tip) {
        long ranHeight = progress.heightStillToldToAll();
        UnexecutedWeight queue = leadersQueueAbove(ranHeight, tip);
        if (mayHaveBeenRefused() && !ordered.hasCountedAbove(ranHeight)) {
            queue.fill();
        }
        return queue;
    }

    /** A view in which no batch was proposed, such as a dead leader's, says nothing of what the voters know. */
    private boolean mayHaveBeenRefused() {
        return views.sinceLastNotarized().stream()
                .anyMatch(failed ->
                        failed.proposal != null && !failed.proposal.block().isEmpty());
    }

    private UnexecutedWeight leadersQueueAbove(long ranHeight, Ancestry.Known tip) {
        return queueAbove(ranHeight, tip, pace.isHalvedForLeader());
    }

    private UnexecutedWeight queueAbove(long ranHeight, Ancestry.Known tip, boolean wide) {
        UnexecutedWeight queue = ordered.above(ranHeight, wide);
        tip.unfinalized().stream()
                .filter(block -> block.height() > ranHeight)
                .forEach(block -> block.weights().forEach(queue::add));
        return queue;
    }
}
