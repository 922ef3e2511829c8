package granary.protocol.rows;

import static java.util.Objects.requireNonNull;

import granary.protocol.port.Disk;
import granary.protocol.port.Writes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The disk as a {@link RowCheck} reads it. Rows outside the file that is being checked are read as usual.
 *
 * @param file the only source of the file's rows, in which damage throws. If it is null, they come from the database and the
 *     listed file, and lost ones read as absent
 */
record CheckedView(
        TieredDisk disk,
        RowLayout layout,
        long number,
        @Nullable RowFile file) implements Disk {
    @Override
    public byte @Nullable [] get(byte[] key) {
        if (!isChecked(key)) {
            return disk.get(key);
        }
        return file == null ? disk.rowsOf(layout).get(key, true) : frameAt(key).get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] until, int limit) {
        if (!isChecked(from)) {
            return disk.scan(from, until, limit);
        }
        return file == null
                ? disk.rowsOf(layout).scan(from, until, limit, true)
                : RowFrame.scan(this::frameAt, from, until, limit);
    }

    @Override
    public @Nullable Entry last(byte[] from, byte[] until) {
        return disk.last(from, until);
    }

    @Override
    public void write(Writes writes, Runnable written) {
        throw new UnsupportedOperationException("a task only reads");
    }

    @Override
    public void sync(Writes writes, Runnable durable) {
        write(writes, durable);
    }

    private boolean isChecked(byte[] key) {
        return layout.tables().contains(Byte.toUnsignedInt(key[0])) && layout.numberOf(key) == number;
    }

    private RowFrame frameAt(byte[] key) {
        RowFrame frame = requireNonNull(file).frameAt(key);
        if (!frame.isSound()) {
            throw new LostRowsException(layout.nameOf(number));
        }
        return frame;
    }
}
