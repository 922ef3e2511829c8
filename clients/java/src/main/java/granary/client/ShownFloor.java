package granary.client;

import granary.protocol.genesis.Epoch;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest {@link SeenHeight} that no handover has ruled out. This class is thread-safe. */
final class ShownFloor {
    /** The epoch of a height that came without one. No handover ends it. */
    static final long ANY_EPOCH = Long.MAX_VALUE;

    private final NavigableMap<Long, Long> highestByEpoch = new TreeMap<>();
    private Epoch present;
    private volatile SeenHeight floor;

    ShownFloor(Epoch first) {
        present = first;
        floor = new SeenHeight(first.number(), 0);
    }

    SeenHeight get() {
        return floor;
    }

    synchronized void enter(Epoch epoch) {
        present = epoch;
        long height = highestByEpoch.entrySet().stream()
                .mapToLong(seen -> standing(seen.getKey(), seen.getValue()))
                .max()
                .orElse(0);
        floor = new SeenHeight(epoch.number(), height);
    }

    synchronized void raise(SeenHeight seen) {
        highestByEpoch.merge(seen.epoch(), seen.height(), Math::max);
        floor = new SeenHeight(present.number(), Math.max(floor.height(), standing(seen.epoch(), seen.height())));
    }

    private long standing(long epoch, long height) {
        return epoch < present.number()
                ? Math.min(height, present.at(epoch + 1).start().height())
                : height;
    }
}
