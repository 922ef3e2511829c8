package granary.protocol.port;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The port to a node's durable storage, which is an ordered key-value store. Each {@link Writes} is applied whole or
 * not at all, in the order given, and a crash loses only a tail of those since the last sync.
 *
 * <p>A machine never handles a failing disk. If a write fails, its callback never comes: the host ends the machine as a
 * crash would, and starts a new one when the disk works again. If a read meets damage, the host sets the data aside and
 * starts a new machine on a disk that has only the pieces or blocks that were still sound. Only the store can find damage. A machine that cannot decode or verify what it
 * reads throws {@link UnreadableDataException}, and the host then stops for good and keeps the data.
 *
 * <p>Reads block, and may be made from tasks. They see a write once its callback has come, and perhaps before.
 */
public interface Disk {
    record Entry(Bytes key, Bytes value) {
        /** The lowest key above this one, from which a scan goes on. */
        public byte[] nextKey() {
            return Arrays.copyOf(key.array(), key.length() + 1);
        }

        /** A value that cannot be decoded stops the node. */
        public <T> T decode(Function<LayoutReader, T> read) {
            return UnreadableDataException.decodeStored(value.array(), read);
        }
    }

    /** What {@link #skim} has read, and the key from which to go on, which is the range's end if nothing is left. */
    record Skimmed(Bytes next, int rows, long bytes) {
        /** So many rows fit in memory, although some have a megabyte. */
        public static final int FEW_ROWS = 16;
    }

    byte @Nullable [] get(byte[] key);

    /**
     * Reads a value that is about to be moved into a file and deleted, and that peers can replace. Damage then reads as absence,
     * and costs only that value. Otherwise the nodes that convert an old ledger together might all lose their databases.
     */
    default byte @Nullable [] salvage(byte[] key) {
        try {
            return get(key);
        } catch (DiskDamagedException _) {
            return null;
        }
    }

    /** The first entries with {@code from <= key < until}, comparing bytes as unsigned. */
    List<Entry> scan(byte[] from, byte[] until, int limit);

    /**
     * Reads such entries only to test them against the store's checksums, which costs far less than a scan. It reads at most that
     * many, stops at about that many bytes, and may stop sooner.
     */
    default Skimmed skim(byte[] from, byte[] until, int limit, long mostBytes) {
        List<Entry> rows = scan(from, until, Math.min(limit, Skimmed.FEW_ROWS));
        return new Skimmed(
                Bytes.wrap(
                        rows.size() < Math.min(limit, Skimmed.FEW_ROWS)
                                ? until
                                : rows.getLast().nextKey()),
                rows.size(),
                rows.stream().mapToLong(row -> row.value().length()).sum());
    }

    /** The last entry with {@code from <= key < until}. */
    @Nullable
    Entry last(byte[] from, byte[] until);

    /** Writes without syncing, for data that can be fetched or computed again. */
    void write(Writes writes, Runnable written);

    /** Calls back once these writes, and all before them, will survive a loss of power. */
    void sync(Writes writes, Runnable durable);

    /** Says that much has just been deleted between these keys, so that the disk soon frees the space even if little else is written. */
    default void reclaim(byte[] from, byte[] until) {}

    /** The files of closed history that lie beside this disk's keys, and are kept when those are damaged. */
    default ImmutableFiles files() {
        throw new IllegalStateException("this disk has no files beside it");
    }

    /** The record that is kept outside this disk, and that a copy of it leaves out. A storage node's disk has none. */
    default VoteMark voteMark() {
        throw new IllegalStateException("this disk has no vote mark beside it");
    }
}
