package granary.protocol.dispersal;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import java.util.stream.IntStream;

/**
 * Keeps a lane's <b>thin</b> batches within its share of the capacity. Those hold less than {@link BatchHeader#MIN_WEIGHT}, and are
 * charged that all the same. A member's share is its reservation, and a storage node's is that of the members that it serves.
 * A share that pays for two thin batches in a period, as the standard ones do, holds nothing back.
 */
final class ThinBatchPace {
    /**
     * The most weight that a process saves up for thin batches, or owes. So a short fallback has the full pace, and three processes
     * together leave a quarter of the shallowest reservation.
     */
    private static final int MOST_SAVED_WEIGHT = BatchHeader.MAX_WEIGHT / 4;

    /** A lane that owes for larger batches still spends one part in so many of its share on thin ones. */
    private static final int PARTS_OF_SHARE = 2;

    private final long sharePerSecond;
    private final long periodMillis;

    /** When the share will have paid for every batch so far. A new process has saved nothing, since another may have spent it. */
    private long paidMillis;

    private long heldUntilMillis = Long.MIN_VALUE;

    ThinBatchPace(Principal lane, Capacity capacity, long periodMillis, long nowMillis) {
        sharePerSecond = shareOf(lane, capacity);
        this.periodMillis = periodMillis;
        paidMillis = nowMillis;
    }

    boolean holdsBack(long nowMillis) {
        return nowMillis < heldUntilMillis;
    }

    /** @param processes how many use the lane */
    void onCut(int weight, int processes, long nowMillis) {
        long mostMillis = millisToEarn(MOST_SAVED_WEIGHT, processes);
        paidMillis = Math.min(
                Math.max(paidMillis, nowMillis - mostMillis) + millisToEarn(weight, processes), nowMillis + mostMillis);
        long thinMillis = millisToEarn(BatchHeader.MIN_WEIGHT, processes);
        heldUntilMillis = Math.min(paidMillis + thinMillis, nowMillis + PARTS_OF_SHARE * thinMillis - periodMillis);
    }

    private long millisToEarn(int weight, int processes) {
        return Math.ceilDiv(1000L * weight * processes, sharePerSecond);
    }

    private static long shareOf(Principal lane, Capacity capacity) {
        long share = IntStream.range(0, capacity.reservations().size())
                .filter(member -> lane instanceof NodeId node
                        ? capacity.dispersers().get(member) == node.index()
                        : lane.equals(new MemberId(member)))
                .mapToLong(capacity::reservationOf)
                .sum();
        return share > 0 ? share : capacity.perSecond();
    }
}
