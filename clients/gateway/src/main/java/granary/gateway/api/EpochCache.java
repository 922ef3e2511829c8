package granary.gateway.api;

import java.util.function.LongSupplier;

/** Keeps one cache for the present epoch, since a handover may rule out what an earlier seal proved. It is thread-safe. */
final class EpochCache<K, V> {
    private final int capacity;
    private final LongSupplier presentEpoch;
    private long epoch;
    private LruCache<K, V> cache;

    EpochCache(int capacity, LongSupplier presentEpoch) {
        this.capacity = capacity;
        this.presentEpoch = presentEpoch;
        cache = new LruCache<>(capacity);
    }

    /** Call this before the read whose answer is to be kept. */
    synchronized LruCache<K, V> present() {
        long now = presentEpoch.getAsLong();
        if (now != epoch) {
            epoch = now;
            cache = new LruCache<>(capacity);
        }
        return cache;
    }
}
