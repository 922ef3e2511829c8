package granary.protocol.rows;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.port.ImmutableFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Writes a {@link RowFile}, with one unfinished frame of each level in memory. It is used by one task at a time. */
public final class RowFileWriter {
    /** A frame of a row file ends once it is this large. */
    private static final int FRAME_BYTES = 32 << 10;

    /** A frame of small rows ends once it has this many, which bounds the search for one. */
    private static final int FRAME_ROWS = 128;

    private static final class OpenFrame {
        final LayoutWriter rows = new LayoutWriter();
        byte[] firstKey = {};
        int count;
        long bytes;
    }

    private final ImmutableFiles.Draft draft;
    private final List<OpenFrame> levels = new ArrayList<>(List.of(new OpenFrame()));
    private final CRC32C frames = new CRC32C();
    private byte[] lastKey = {};
    private long offset;

    public RowFileWriter(ImmutableFiles.Draft draft) {
        this.draft = draft;
    }

    /** Keys must rise, and have 1 to 255 bytes. */
    public void add(byte[] key, byte[] value) {
        if (Arrays.compareUnsigned(key, lastKey) <= 0) {
            throw new IllegalArgumentException("the keys of a row file must rise");
        }
        lastKey = key;
        add(0, key, value);
    }

    /** Writes the rest of the index, and the trailer. The caller then syncs the draft. */
    public void finish(Hash label) {
        for (int level = 0; level < levels.size() - 1; level++) {
            endFrame(level);
        }
        byte[] root = append(levels.getLast());
        draft.append(new LayoutWriter()
                .i32((int) frames.getValue())
                .put(label)
                .raw(root)
                .u8(levels.size() - 1)
                .u8(RowFile.FORMAT)
                .toArray());
    }

    private void add(int level, byte[] key, byte[] value) {
        if (level == levels.size()) {
            levels.add(new OpenFrame());
        }
        if (levels.get(level).count == FRAME_ROWS || levels.get(level).bytes >= FRAME_BYTES) {
            endFrame(level);
        }
        OpenFrame frame = levels.get(level);
        frame.firstKey = frame.count++ == 0 ? key : frame.firstKey;
        frame.bytes += key.length + value.length;
        frame.rows.u8(key.length).raw(key).sized(value);
    }

    private void endFrame(int level) {
        OpenFrame frame = levels.set(level, new OpenFrame());
        add(level + 1, frame.firstKey, append(frame));
    }

    /** Returns the frame's offset and length. */
    private byte[] append(OpenFrame frame) {
        byte[] bytes = frame.rows.toArray();
        byte[] pointer = new LayoutWriter().i64(offset).i32(bytes.length).toArray();
        draft.append(bytes);
        frames.update(bytes);
        offset += bytes.length;
        return pointer;
    }
}
