package granary.ordering.proposal;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** How far execution has come, by the executors' reports. Byzantine executors may tell each orderer something else. */
final class ExecutorProgress {
    /**
     * How long five executors of 13 must have reported a height before a leader believes it without the word of nine.
     * An honest executor that keeps up is less than this far behind the fastest.
     */
    private static final long STEADY_MILLIS = 1000;

    /**
     * After how long without a report a leader no longer supposes that every voter has heard from that executor. An
     * executor reports every two seconds. One that is silent for longer than this may tell a starting orderer nothing.
     */
    private static final long SILENT_MILLIS = 4000;

    private final Committee executors;
    private final Clock clock;
    private final long[] heights;
    private final long[] silentFromMillis;

    /** The lowest that the vouched height has been since each of these times. Both rise together. */
    private final NavigableMap<Long, Long> lowestSince = new TreeMap<>();

    ExecutorProgress(Committee executors, Clock clock) {
        this.executors = executors;
        this.clock = clock;
        heights = new long[executors.size()];
        silentFromMillis = new long[executors.size()];
        Arrays.fill(silentFromMillis, Long.MIN_VALUE);
        lowestSince.put(Long.MIN_VALUE, 0L);
    }

    /** The latest report counts, not the highest, because an executor that lost its disk really is further back. */
    void report(NodeId executor, long height) {
        heights[executor.index()] = height;
        long vouched = vouchedHeight();
        long nowMillis = clock.steadyMillis();
        silentFromMillis[executor.index()] = nowMillis + SILENT_MILLIS;
        long sinceMillis = nowMillis;
        while (!lowestSince.isEmpty() && lowestSince.lastEntry().getValue() >= vouched) {
            sinceMillis = lowestSince.pollLastEntry().getKey();
        }
        lowestSince.put(sinceMillis, vouched);
        lowestSince.headMap(lowestSince.floorKey(nowMillis - STEADY_MILLIS)).clear();
    }

    /** Returns the height of the 5th fastest executor of 13. At least one honest executor has come as far. */
    long vouchedHeight() {
        return heightOfRank(heights, executors.quorum());
    }

    /**
     * Returns the height of the 9th fastest executor of 13. Five honest ones have come as far and have told every
     * orderer, so this is at most the {@link #vouchedHeight} of each, whatever the Byzantine executors say.
     */
    long heightKnownToAll() {
        return heightThatOutlastsLiars(heights);
    }

    /** Returns the same of the executors that still report, which also holds for an orderer that has just started. */
    long heightStillToldToAll() {
        long[] told = new long[heights.length];
        Arrays.setAll(told, executor -> stillReports(executor) ? heights[executor] : 0);
        return heightThatOutlastsLiars(told);
    }

    boolean quorumStillReports() {
        return IntStream.range(0, heights.length).filter(this::stillReports).count() >= executors.quorum();
    }

    /** Returns the highest height that has been vouched for throughout the last second. */
    long steadyHeight() {
        return lowestSince.floorEntry(clock.steadyMillis() - STEADY_MILLIS).getValue();
    }

    private boolean stillReports(int executor) {
        return clock.steadyMillis() < silentFromMillis[executor];
    }

    private long heightThatOutlastsLiars(long[] reported) {
        return heightOfRank(reported, executors.size() - executors.faults());
    }

    private static long heightOfRank(long[] heights, int rank) {
        long[] rising = heights.clone();
        Arrays.sort(rising);
        return rising[rising.length - rank];
    }
}
