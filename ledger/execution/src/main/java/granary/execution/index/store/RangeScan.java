package granary.execution.index.store;

import granary.protocol.port.Disk;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Iterates over the rows between two keys, reading them from the disk in batches that grow as the scan goes on. */
public final class RangeScan {
    private static final int MOST_PER_READ = 256;

    private final Disk disk;
    private final byte[] until;
    private final Deque<Disk.Entry> unread = new ArrayDeque<>();
    private byte[] from;
    private int perRead = 4;
    private boolean ended;

    public RangeScan(Disk disk, byte[] from, byte[] until) {
        this.disk = disk;
        this.from = from;
        this.until = until;
    }

    /** Returns the next row without consuming it, or null after the last. */
    public Disk.@Nullable Entry peek() {
        if (unread.isEmpty() && !ended) {
            unread.addAll(disk.scan(from, until, perRead));
            ended = unread.size() < perRead;
            from = ended ? until : unread.getLast().nextKey();
            perRead = Math.min(2 * perRead, MOST_PER_READ);
        }
        return unread.peek();
    }

    /** Returns the next row, or null after the last. */
    public Disk.@Nullable Entry next() {
        return peek() == null ? null : unread.remove();
    }
}
