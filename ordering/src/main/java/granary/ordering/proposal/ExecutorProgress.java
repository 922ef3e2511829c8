package granary.ordering.proposal;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/** How far execution has come, by the executors' reports. Byzantine executors may tell each orderer something else. */
final class ExecutorProgress {
    /** An honest executor that keeps up is less than this far behind the fastest. */
    private static final long STEADY_MILLIS = 1000;

    private final Committee executors;
    private final Clock clock;
    private final long[] heights;

    /** The lowest that the vouched height has been since each of these times. Both rise together. */
    private final NavigableMap<Long, Long> lowestSince = new TreeMap<>();

    ExecutorProgress(Committee executors, Clock clock) {
        this.executors = executors;
        this.clock = clock;
        heights = new long[executors.size()];
        lowestSince.put(Long.MIN_VALUE, 0L);
    }

    /** The latest report counts, not the highest, because an executor that lost its disk really is further back. */
    void report(NodeId executor, long height) {
        heights[executor.index()] = height;
        long vouched = vouchedHeight();
        long nowMillis = clock.steadyMillis();
        long sinceMillis = nowMillis;
        while (!lowestSince.isEmpty() && lowestSince.lastEntry().getValue() >= vouched) {
            sinceMillis = lowestSince.pollLastEntry().getKey();
        }
        lowestSince.put(sinceMillis, vouched);
        lowestSince.headMap(lowestSince.floorKey(nowMillis - STEADY_MILLIS)).clear();
    }

    /** Returns the height of the 5th fastest executor of 13. At least one honest executor has come as far. */
    long vouchedHeight() {
        return heightOfRank(executors.quorum());
    }

    /**
     * Returns the height of the 9th fastest executor of 13. Five honest ones have come as far and have told every
     * orderer, so this is at most the {@link #vouchedHeight} of each, whatever the Byzantine executors say.
     */
    long heightKnownToAll() {
        return heightOfRank(executors.size() - executors.faults());
    }

    /** Returns the highest height that has been vouched for throughout the last second. */
    long steadyHeight() {
        return lowestSince.floorEntry(clock.steadyMillis() - STEADY_MILLIS).getValue();
    }

    private long heightOfRank(int rank) {
        long[] rising = heights.clone();
        Arrays.sort(rising);
        return rising[rising.length - rank];
    }
}
