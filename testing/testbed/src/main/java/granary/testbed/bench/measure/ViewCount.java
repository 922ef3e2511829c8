package granary.testbed.bench.measure;

import granary.protocol.genesis.Epoch;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the views that have passed. A view's number jumps at each epoch, so each epoch is counted apart. For any thread. */
final class ViewCount {
    private final Map<Long, Long> byEpoch = new ConcurrentHashMap<>();

    void observe(long view) {
        long epoch = Epoch.numberOfView(view);
        byEpoch.merge(epoch, view - Epoch.openingViewOf(epoch), Math::max);
    }

    long total() {
        return byEpoch.values().stream().mapToLong(Long::longValue).sum();
    }
}
