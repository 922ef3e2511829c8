package granary.runtime.disk;

import granary.protocol.port.Disk;
import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The synchronous, ordered key-value store that lies beneath the asynchronous {@link Disk} port. Every method may throw
 * {@link DiskFailedException}, {@link DiskDamagedException} or {@link UnreadableDataException}.
 */
public interface BlockingStore extends AutoCloseable {
    byte @Nullable [] get(byte[] key);

    List<Disk.Entry> scan(byte[] from, byte[] until, int limit);

    Disk.Skimmed skim(byte[] from, byte[] until, int limit, long mostBytes);

    Disk.@Nullable Entry last(byte[] from, byte[] until);

    /** Applies the whole group or none of it. Only one thread may call this method. */
    void apply(List<Writes> group, boolean sync);

    /**
     * Throws if the next start would not find this store, because its folder or its files have gone. It is meant to be
     * called again and again, by the thread that writes, and may look at only some of the files each time.
     */
    void checkFiles();

    /** Does as {@link Disk#reclaim} says, in the background. Any thread may call this method, and it never waits. */
    default void reclaim(byte[] from, byte[] until) {}

    /** Runs a full compaction, and waits for it to finish. */
    void compact();

    /** Waits for the calls in progress. Later ones fail. */
    @Override
    void close();
}
