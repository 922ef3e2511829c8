package granary.testbed.bench.load;

import java.util.ArrayList;
import java.util.List;

/** A list of longs that grows without copying. */
final class LongList {
    private static final int CHUNK = 1 << 15;

    private final List<long[]> chunks = new ArrayList<>();
    private int size;

    void add(long value) {
        if (size % CHUNK == 0) {
            chunks.add(new long[CHUNK]);
        }
        chunks.getLast()[size++ % CHUNK] = value;
    }

    long get(int row) {
        return chunks.get(row / CHUNK)[row % CHUNK];
    }

    int size() {
        return size;
    }
}
