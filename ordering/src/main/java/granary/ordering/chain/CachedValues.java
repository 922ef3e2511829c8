package granary.ordering.chain;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.port.Disk;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;

/**
 * Values on disk, of which only the most recently used stay in memory. While blocks keep becoming final, all of them fit,
 * and the disk is never read.
 */
final class CachedValues<T extends Encodable> {
    private final Disk disk;
    private final int capacity;
    private final Function<LayoutReader, T> read;
    private final SequencedMap<Bytes, T> recent = new LinkedHashMap<>();

    /** The disk need not show these yet. */
    private final Map<Bytes, T> unwritten = new HashMap<>();

    CachedValues(Disk disk, int capacity, Function<LayoutReader, T> read) {
        this.disk = disk;
        this.capacity = capacity;
        this.read = read;
    }

    /** Writes the value without a sync. */
    void put(byte[] key, T value) {
        Bytes name = Bytes.wrap(key);
        keep(name, value);
        unwritten.put(name, value);
        disk.write(new Writes().put(key, value.encode()), () -> unwritten.remove(name));
    }

    /** Returns a value that the caller knows to have been stored. */
    T get(byte[] key) {
        Bytes name = Bytes.wrap(key);
        T value = recent.getOrDefault(name, unwritten.get(name));
        if (value == null) {
            byte[] stored = disk.get(key);
            if (stored == null) {
                throw new UnreadableDataException("a pending block or a certificate is not filed under its own key");
            }
            value = UnreadableDataException.decodeStored(stored, read);
        }
        keep(name, value);
        return value;
    }

    boolean isInMemory(byte[] key) {
        return recent.containsKey(Bytes.wrap(key));
    }

    void delete(byte[] key, Writes writes) {
        recent.remove(Bytes.wrap(key));
        writes.delete(key);
    }

    private void keep(Bytes name, T value) {
        recent.putLast(name, value);
        if (recent.size() > capacity) {
            recent.pollFirstEntry();
        }
    }
}
