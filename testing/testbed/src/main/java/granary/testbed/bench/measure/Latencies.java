package granary.testbed.bench.measure;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Exact percentiles, by nearest rank. What never ended is infinitely slow, and nothing at all took no time. */
public record Latencies(
        int count, double p50Millis, double p90Millis, double p99Millis, double p999Millis, double maxMillis) {
    static final int NO_GROUP = -1;

    private static final Latencies NONE = new Latencies(0, 0, 0, 0, 0, 0);

    /** Sorts the array. */
    public static Latencies of(long[] micros) {
        return ofRange(micros, 0, micros.length);
    }

    /** The latencies of each group of rows. Rows in {@link #NO_GROUP} are left out. */
    static List<Latencies> byGroup(int rows, int groups, IntUnaryOperator groupOf, IntToLongFunction microsOf) {
        int[] starts = new int[groups + 1];
        IntStream.range(0, rows).map(groupOf).filter(group -> group != NO_GROUP).forEach(group -> starts[group + 1]++);
        Arrays.parallelPrefix(starts, Integer::sum);
        int[] next = starts.clone();
        long[] micros = new long[starts[groups]];
        for (int row = 0; row < rows; row++) {
            int group = groupOf.applyAsInt(row);
            if (group != NO_GROUP) {
                micros[next[group]++] = microsOf.applyAsLong(row);
            }
        }
        return IntStream.range(0, groups)
                .parallel()
                .mapToObj(group -> ofRange(micros, starts[group], starts[group + 1]))
                .toList();
    }

    private static Latencies ofRange(long[] micros, int from, int to) {
        if (from == to) {
            return NONE;
        }
        Arrays.parallelSort(micros, from, to);
        return new Latencies(
                to - from,
                atPermille(500, micros, from, to),
                atPermille(900, micros, from, to),
                atPermille(990, micros, from, to),
                atPermille(999, micros, from, to),
                atPermille(1000, micros, from, to));
    }

    private static double atPermille(long permille, long[] sorted, int from, int to) {
        long micros = sorted[from + (int) Math.ceilDiv(permille * (to - from), 1000) - 1];
        return micros == TransferLog.NEVER ? Double.POSITIVE_INFINITY : micros / 1000.0;
    }
}
