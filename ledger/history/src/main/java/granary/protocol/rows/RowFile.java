package granary.protocol.rows;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.UnreadableDataException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads an immutable file of rows that are sorted by key. It is used by one task at a time.
 *
 * <p>The file is a B-tree of frames. A frame is a series of rows: a key after its length in one byte, and a value after its
 * length in four. In the upper levels a row has a lower frame's first key, offset and length. The trailer has a label, the top
 * frame's offset and length, the number of upper levels, and the format. Before it stands a checksum of all frames, which releases up to
 * 0.5.0 neither wrote nor read.
 */
public final class RowFile implements AutoCloseable {
    static final int FORMAT = 1;

    private static final int POINTER_BYTES = Long.BYTES + Integer.BYTES;
    private static final int TRAILER_BYTES = Hash.BYTES + POINTER_BYTES + 2;

    private final ImmutableFiles.@Nullable Reader file;
    private byte @Nullable [] root;
    private int upperLevels;
    private @Nullable RowFrame latest;

    private RowFile(ImmutableFiles.@Nullable Reader file) {
        this.file = file;
    }

    /**
     * Takes over the reader. A file that is missing, or has another label, reads as damaged throughout.
     *
     * @param label says whose rows these must be, such as the network's hash
     */
    public static RowFile of(ImmutableFiles.@Nullable Reader file, Hash label) {
        var rows = new RowFile(file);
        byte[] trailer = file == null ? null : file.read(file.length() - TRAILER_BYTES, TRAILER_BYTES);
        if (trailer != null && trailer[TRAILER_BYTES - 1] != FORMAT) {
            rows.close();
            throw new UnreadableDataException("a file of rows is in a format that this release does not read");
        }
        if (trailer != null && Hash.at(trailer, 0).equals(label)) {
            var in = new LayoutReader(trailer, Hash.BYTES, POINTER_BYTES + 1);
            rows.root = in.raw(POINTER_BYTES);
            rows.upperLevels = in.u8();
        }
        return rows;
    }

    /** Opens a listed file. Any other than the one that was checked, such as a backup's from a branch that was given up, reads as damaged throughout. */
    static RowFile listedIn(Disk database, RowLayout layout, long number) {
        ImmutableFiles.Name name = layout.nameOf(number);
        Bytes expected = FileCatalogue.FILED.fingerprintOf(database, name);
        RowFile rows = of(database.files().open(name), layout.label());
        if (!rows.hasFingerprint(expected)) {
            rows.root = null;
        }
        return rows;
    }

    static boolean hasFingerprint(ImmutableFiles.Reader file, Bytes expected) {
        return expected.equals(FileCatalogue.ANY_FILE) || expected.equals(fingerprintOf(file));
    }

    /** A missing file has any. */
    boolean hasFingerprint(Bytes expected) {
        return file == null || hasFingerprint(file, expected);
    }

    /** Tells this file from one with other rows. */
    Bytes fingerprint() {
        return file == null ? FileCatalogue.ANY_FILE : fingerprintOf(file);
    }

    private static Bytes fingerprintOf(ImmutableFiles.Reader file) {
        byte[] checksum = file.read(Math.max(0, file.length() - TRAILER_BYTES - Integer.BYTES), Integer.BYTES);
        return checksum == null
                ? FileCatalogue.ANY_FILE
                : Bytes.wrap(new LayoutWriter().i64(file.length()).raw(checksum).toArray());
    }

    static boolean hasLabel(ImmutableFiles.Reader file, Hash label) {
        byte[] found = file.read(file.length() - TRAILER_BYTES, Hash.BYTES);
        return found != null && Hash.at(found, 0).equals(label);
    }

    boolean isAvailable() {
        return file == null || file.isAvailable();
    }

    /** Returns the frame whose range has this key. */
    public RowFrame frameAt(byte[] key) {
        if (latest == null || !latest.covers(key)) {
            RowFrame frame = read(root, new byte[0], null);
            for (int level = upperLevels; level > 0 && frame.isSound(); level--) {
                frame = childAt(frame, key);
            }
            latest = frame;
        }
        return latest;
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
    }

    private RowFrame childAt(RowFrame parent, byte[] key) {
        List<Disk.Entry> children = parent.rows();
        if (children.isEmpty()) {
            throw new UnreadableDataException("the index of a file of rows is empty");
        }
        int index = Math.max(0, parent.countThrough(key) - 1);
        return read(
                children.get(index).value().array(),
                index == 0 ? parent.from() : children.get(index).key().array(),
                index + 1 == children.size()
                        ? parent.until()
                        : children.get(index + 1).key().array());
    }

    private RowFrame read(byte @Nullable [] pointer, byte[] from, byte @Nullable [] until) {
        return UnreadableDataException.unlessMalformed("a file of rows does not hold together", () -> {
            byte[] bytes = null;
            if (file != null && pointer != null) {
                var in = new LayoutReader(pointer);
                bytes = file.read(in.i64(), in.i32());
            }
            return new RowFrame(from, until, bytes == null ? null : decode(bytes));
        });
    }

    private static List<Disk.Entry> decode(byte[] frame) {
        var rows = new ArrayList<Disk.Entry>();
        for (var in = new LayoutReader(frame); in.remaining() > 0; ) {
            rows.add(new Disk.Entry(Bytes.wrap(in.raw(in.u8())), Bytes.wrap(in.sized())));
        }
        return rows;
    }
}
