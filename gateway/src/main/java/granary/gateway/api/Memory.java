package granary.gateway.api;

import java.util.LinkedHashMap;
import java.util.Optional;

/** Forgets what was used longest ago. Safe to share between threads. */
final class Memory<K, V> {
    private final int capacity;
    private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);

    Memory(int capacity) {
        this.capacity = capacity;
    }

    synchronized Optional<V> find(K key) {
        return Optional.ofNullable(values.get(key));
    }

    synchronized V keep(K key, V value) {
        values.put(key, value);
        if (values.size() > capacity) {
            values.pollFirstEntry();
        }
        return value;
    }

    synchronized void forget(K key) {
        values.remove(key);
    }
}
