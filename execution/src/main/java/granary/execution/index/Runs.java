package granary.execution.index;

import granary.protocol.port.Disk;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The runs between two keys, read from the disk a few at a time. */
final class Runs {
    private static final int PER_SCAN = 32;

    private final Disk disk;
    private final byte[] until;
    private final Deque<Disk.Entry> unread = new ArrayDeque<>();
    private byte[] from;

    Runs(Disk disk, byte[] from, byte[] until) {
        this.disk = disk;
        this.from = from;
        this.until = until;
    }

    /** Null after the last. */
    @Nullable
    Run next() {
        if (unread.isEmpty()) {
            unread.addAll(disk.scan(from, until, PER_SCAN));
        }
        Disk.Entry stored = unread.poll();
        if (stored == null) {
            return null;
        }
        from = stored.nextKey();
        return Run.of(stored);
    }
}
