package granary.protocol.rows;

import granary.protocol.codec.Bytes;
import granary.protocol.port.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** All the rows that a {@link RowFile} has in one range of keys, unless that part is damaged. Tasks may share it. */
public final class RowFrame {
    private static final Comparator<Disk.Entry> BY_KEY =
            Comparator.comparing(row -> row.key().array(), Arrays::compareUnsigned);

    private final byte[] from;
    private final byte @Nullable [] until;
    private final @Nullable List<Disk.Entry> rows;

    RowFrame(byte[] from, byte @Nullable [] until, @Nullable List<Disk.Entry> rows) {
        this.from = from;
        this.until = until;
        this.rows = rows;
    }

    /** Returns the first rows of a range, from the frames that the function gives by key. */
    static List<Disk.Entry> scan(Function<byte[], RowFrame> frames, byte[] from, byte[] until, int limit) {
        var found = new ArrayList<Disk.Entry>();
        byte[] next = from;
        while (next != null && Arrays.compareUnsigned(next, until) < 0 && found.size() < limit) {
            RowFrame frame = frames.apply(next);
            frame.rows().stream()
                    .dropWhile(row -> Arrays.compareUnsigned(row.key().array(), from) < 0)
                    .takeWhile(row -> Arrays.compareUnsigned(row.key().array(), until) < 0)
                    .limit(limit - found.size())
                    .forEach(found::add);
            next = frame.until;
        }
        return found;
    }

    public boolean isSound() {
        return rows != null;
    }

    /** Returns null if there is no such row, or the frame is damaged. */
    public byte @Nullable [] get(byte[] key) {
        int index = search(key);
        return index < 0 ? null : rows().get(index).value().array().clone();
    }

    /** A damaged frame has none. */
    List<Disk.Entry> rows() {
        return rows == null ? List.of() : rows;
    }

    byte[] from() {
        return from;
    }

    /** Returns null for a file's last frame. */
    byte @Nullable [] until() {
        return until;
    }

    boolean covers(byte[] key) {
        return Arrays.compareUnsigned(from, key) <= 0 && (until == null || Arrays.compareUnsigned(key, until) < 0);
    }

    /** Counts the rows at or below this key. */
    int countThrough(byte[] key) {
        int index = search(key);
        return index < 0 ? -1 - index : index + 1;
    }

    private int search(byte[] key) {
        return Collections.binarySearch(rows(), new Disk.Entry(Bytes.wrap(key), Bytes.EMPTY), BY_KEY);
    }
}
