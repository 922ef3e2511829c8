package granary.gateway.api;

import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.ToIntFunction;

/** A thread-safe cache of bounded size, which evicts the least recently used entry. */
final class LruCache<K, V> {
    private final long capacity;
    private final ToIntFunction<V> weightOf;
    private final LinkedHashMap<K, V> values = new LinkedHashMap<>(16, 0.75f, true);

    private long weight;

    /** Holds so many values. */
    LruCache(int capacity) {
        this(capacity, _ -> 1);
    }

    /** Holds values of so much weight in all. */
    LruCache(long capacity, ToIntFunction<V> weightOf) {
        this.capacity = capacity;
        this.weightOf = weightOf;
    }

    synchronized Optional<V> find(K key) {
        return Optional.ofNullable(values.get(key));
    }

    V keep(K key, V value) {
        return keep(key, value, (_, given) -> given);
    }

    /** Stores a value and returns it. If the key has one already, {@code choose} picks between the old and the new. */
    synchronized V keep(K key, V value, BinaryOperator<V> choose) {
        V old = values.get(key);
        V kept = old == null ? value : choose.apply(old, value);
        values.put(key, kept);
        weight += weightOf.applyAsInt(kept) - (old == null ? 0 : weightOf.applyAsInt(old));
        while (weight > capacity) {
            weight -= weightOf.applyAsInt(values.pollFirstEntry().getValue());
        }
        return kept;
    }
}
