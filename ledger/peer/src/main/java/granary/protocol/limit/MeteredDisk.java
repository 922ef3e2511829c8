package granary.protocol.limit;

import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of a disk that measures what one task reads. The peer that asked for the task is then charged the
 * real cost, and not an estimate.
 */
public final class MeteredDisk implements Disk {
    /** Finding a key costs about as much as reading this many bytes, even if nothing is there. */
    private static final int BYTES_PER_LOOKUP = 1024;

    private final Disk disk;
    private long costBytes;

    public MeteredDisk(Disk disk) {
        this.disk = disk;
    }

    public long costBytes() {
        return costBytes;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] value = disk.get(key);
        costBytes += BYTES_PER_LOOKUP + (value == null ? 0 : value.length);
        return value;
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] until, int limit) {
        List<Entry> entries = disk.scan(from, until, limit);
        costBytes += BYTES_PER_LOOKUP
                + entries.stream().mapToLong(MeteredDisk::bytesOf).sum();
        return entries;
    }

    @Override
    public @Nullable Entry last(byte[] from, byte[] until) {
        Entry entry = disk.last(from, until);
        costBytes += BYTES_PER_LOOKUP + (entry == null ? 0 : bytesOf(entry));
        return entry;
    }

    @Override
    public void write(Writes writes, Runnable written) {
        throw new UnsupportedOperationException("a task only reads");
    }

    @Override
    public void sync(Writes writes, Runnable durable) {
        throw new UnsupportedOperationException("a task only reads");
    }

    private static long bytesOf(Entry entry) {
        return (long) entry.key().length() + entry.value().length();
    }
}
