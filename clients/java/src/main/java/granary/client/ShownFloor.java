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

    /** The highest height of the present epoch that may rest on its handover alone, and on no seal. */
    private long byHandover;

    private volatile SeenHeight floor;

    ShownFloor(Epoch first) {
        present = first;
        floor = new SeenHeight(first.number(), 0);
    }

    SeenHeight get() {
        return floor;
    }

    synchronized void enter(Epoch epoch) {
        // The same epoch is entered again only if its handover was false.
        if (epoch.number() != present.number() || epoch.start().equals(present.start())) {
            highestByEpoch.merge(present.number(), byHandover, Math::max);
        }
        byHandover = 0;
        present = epoch;
        long height = highestByEpoch.entrySet().stream()
                .mapToLong(seen -> standing(seen.getKey(), seen.getValue()))
                .max()
                .orElse(0);
        floor = new SeenHeight(epoch.number(), height);
    }

    synchronized void raise(SeenHeight seen) {
        long aboveOpening = seen.height() - present.start().height();
        if (seen.epoch() == present.number() && (aboveOpening == 0 || aboveOpening == 1)) {
            byHandover = Math.max(byHandover, seen.height());
        } else {
            highestByEpoch.merge(seen.epoch(), seen.height(), Math::max);
        }
        floor = new SeenHeight(present.number(), Math.max(floor.height(), standing(seen.epoch(), seen.height())));
    }

    private long standing(long epoch, long height) {
        return epoch < present.number()
                ? Math.min(height, present.at(epoch + 1).start().height())
                : height;
    }
}
