package granary.testbed.history;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** When each height was first proven to any client. A block that was final then cannot hold anything sent later. */
final class Sightings {
    private final long startHeight;
    private final long[] heights;

    /** When this height or a greater one was first seen, so it never falls. */
    private final long[] seenMicros;

    Sightings(Sends sends, List<Read> reads, long startHeight) {
        this.startHeight = startHeight;
        Map<Long, Long> first = new TreeMap<>();
        for (int row = 0; row < sends.rows(); row++) {
            if (sends.isSaved(row)) {
                first.merge(sends.height[row], sends.savedMicros[row], Math::min);
            }
        }
        reads.forEach(read -> first.merge(read.height(), read.doneMicros(), Math::min));
        heights = first.keySet().stream().mapToLong(Long::longValue).toArray();
        seenMicros = first.values().stream().mapToLong(Long::longValue).toArray();
        for (int index = seenMicros.length - 2; index >= 0; index--) {
            seenMicros[index] = Math.min(seenMicros[index], seenMicros[index + 1]);
        }
    }

    long highestBefore(long micros) {
        int count = countBelow(seenMicros, micros);
        return count == 0 ? startHeight : Math.max(startHeight, heights[count - 1]);
    }

    long highest() {
        return highestBefore(Table.NONE);
    }

    /** {@link Arrays#binarySearch} would stop at any one of several equal values. */
    static int countBelow(long[] sorted, long limit) {
        int low = 0;
        int high = sorted.length;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sorted[middle] < limit) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
