package granary.gateway.api;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** A thread-safe cache of bounded size, which evicts the least recently used entry. */
final class LruCache<K, V> {
    private final int capacity;
    private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);

    LruCache(int capacity) {
        this.capacity = capacity;
    }

    synchronized Optional<V> find(K key) {
        return Optional.ofNullable(values.get(key));
    }

    V keep(K key, V value) {
        return keep(key, value, (_, given) -> given);
    }

    /** Stores a value and returns it. If the key has one already, {@code choose} picks between the old and the new. */
    synchronized V keep(K key, V value, BinaryOperator<V> choose) {
        V kept = values.merge(key, value, choose);
        if (values.size() > capacity) {
            values.pollFirstEntry();
        }
        return kept;
    }
}
