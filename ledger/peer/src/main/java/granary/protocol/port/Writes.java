package granary.protocol.port;

import granary.protocol.codec.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * An atomic batch of changes to a {@link Disk}. Keys that begin with byte 0 are reserved for code that all layers
 * share.
 */
public final class Writes {
    /** The first byte of the keys of large values that will soon be deleted. A disk keeps them apart, so that their space comes back. */
    public static final int SHORT_LIVED = 0xfe;

    private final List<Change> changes = new ArrayList<>();

    public sealed interface Change {}

    public record Put(Bytes key, Bytes value) implements Change {}

    public record Delete(Bytes key) implements Change {}

    public record DeleteRange(Bytes from, Bytes until) implements Change {}

    public Writes put(byte[] key, byte[] value) {
        changes.add(new Put(Bytes.wrap(key), Bytes.wrap(value)));
        return this;
    }

    public Writes delete(byte[] key) {
        changes.add(new Delete(Bytes.wrap(key)));
        return this;
    }

    public Writes deleteRange(byte[] from, byte[] until) {
        changes.add(new DeleteRange(Bytes.wrap(from), Bytes.wrap(until)));
        return this;
    }

    public Writes append(Writes later) {
        changes.addAll(later.changes);
        return this;
    }

    /** Returns the length of all the keys and values that are put. */
    public long putBytes() {
        long bytes = 0;
        for (Change change : changes) {
            bytes +=
                    change instanceof Put put ? put.key().length() + put.value().length() : 0;
        }
        return bytes;
    }

    public List<Change> changes() {
        return Collections.unmodifiableList(changes);
    }
}
