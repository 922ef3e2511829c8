package granary.client.submit;

import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.LaneShared;

/** When each of a member's processes may cut a batch that is not full, in the lane that they share. */
public final class LanePace {
    /**
     * For every so many batches under way, the client waits one period more before it cuts the next. Fewer batches than
     * this are under way as long as receipts come within their deadline.
     */
    private static final int BATCHES_PER_WAIT = 4;

    /**
     * More than two processes share out this many thin batches under way. Orderers take a lane with more waiting
     * batches than this for a flood, and no longer keep room for it.
     */
    private static final int BATCHES_OF_LANE = 8;

    /** A batch may never be answered in full, so the next is held back for at most this many receipt deadlines. */
    private static final int DEADLINES_HELD_BACK = 2;

    private LanePace() {}

    /**
     * Returns the periods, of two ticks each, until the next batch. All the processes together cut no more often than two
     * would. Each slows down while its batches are unanswered, since a transfer would then wait in any case, and costs the
     * ledger less in a larger batch.
     */
    public static int periods(int processes, int underWay) {
        return Math.max(Math.ceilDiv(processes, LaneShared.PROCESSES_AT_FULL_PACE), 1 + underWay / BATCHES_PER_WAIT);
    }

    /** Slowing down keeps two processes from looking like a flood. More than two also share out the lane's batches. */
    public static boolean holdsBack(int processes, int underWay, long sinceLastCutMillis, Timing timing) {
        return processes > LaneShared.PROCESSES_AT_FULL_PACE
                && underWay >= Math.max(1, BATCHES_OF_LANE / processes)
                && sinceLastCutMillis < DEADLINES_HELD_BACK * timing.receiptDeadlineMillis();
    }
}
