package granary.protocol.volume;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.port.Disk;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.UnreadableDataException;
import granary.protocol.port.Writes;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Checks the files that a node finds at its start, before it says that it is ready. It reads the end of every file, which shows one
 * that is cut, misplaced or another node's. It reads all of each file that has changed since the node last ran, and of every file
 * after the loss of the database. It also reads all of the others until that would make a start last longer as history grows.
 */
public final class StartCheck {
    /** How much a start reads of the files that have not changed, beyond their ends. */
    private static final long UNCHANGED_BYTES = 512 << 20;

    /** A task opens no further file once it has read this much. */
    private static final long SLICE_BYTES = 64 << 20;

    /** What the end of a file counts towards a slice. */
    private static final int END_BYTES = 64 << 10;

    /** The bytes that are read at a time. */
    private static final int READ_BYTES = 1 << 18;

    /** The time of a file may lag the wall clock by this much. */
    private static final long SLACK_MILLIS = 2000;

    private final Disk disk;
    private final byte[] key;
    private final long ranMillis;
    private long unchangedBytes;
    private long sliceBytes;

    /** The time at which the node last ran is kept beside the scrubber's place, which has that key. */
    public StartCheck(Disk disk, byte[] placeKey) {
        this.disk = disk;
        key = Arrays.copyOf(placeKey, placeKey.length + 1);
        byte[] stored = disk.get(key);
        ranMillis = stored == null ? Long.MIN_VALUE : UnreadableDataException.decodeStored(stored, LayoutReader::i64);
    }

    /** Reads the whole file. The test says whether sound contents are those that belong there. */
    public static Optional<FileFlaw> flawInWhole(
            ImmutableFiles files, ImmutableFiles.Name name, Predicate<ImmutableFiles.Reader> isRight) {
        return flawIn(files, name, _ -> true, isRight);
    }

    /** Runs as a task. */
    public Optional<FileFlaw> flawOf(ImmutableFiles.Name name, Predicate<ImmutableFiles.Reader> isRight) {
        sliceBytes += END_BYTES;
        return flawIn(disk.files(), name, this::takesWhole, isRight);
    }

    /** Runs as a task, and returns whether that should end. The next file then begins another slice. */
    public boolean endsSlice() {
        boolean ends = sliceBytes >= SLICE_BYTES;
        sliceBytes = ends ? 0 : sliceBytes;
        return ends;
    }

    /** Returns the note that the node is running, with every file checked. The flaws must have been written before it. */
    public Writes ranAt(long wallMillis) {
        return new Writes()
                .put(key, new LayoutWriter().i64(wallMillis - SLACK_MILLIS).toArray());
    }

    private boolean takesWhole(ImmutableFiles.Reader file) {
        boolean hasChanged = file.changedMillis() > ranMillis;
        if (!hasChanged && unchangedBytes >= UNCHANGED_BYTES) {
            return false;
        }
        unchangedBytes += hasChanged ? 0 : file.length();
        sliceBytes += file.length();
        return true;
    }

    private static Optional<FileFlaw> flawIn(
            ImmutableFiles files,
            ImmutableFiles.Name name,
            Predicate<ImmutableFiles.Reader> whole,
            Predicate<ImmutableFiles.Reader> isRight) {
        try (ImmutableFiles.Reader file = files.open(name)) {
            if (file == null) {
                return Optional.of(FileFlaw.MISSING);
            }
            long offset = whole.test(file) ? 0 : file.length() - 1;
            do {
                if (file.read(offset, Math.clamp(file.length() - offset, 1, READ_BYTES)) == null) {
                    return Optional.of(FileFlaw.DAMAGED);
                }
                offset += READ_BYTES;
            } while (offset < file.length());
            return isRight.test(file) ? Optional.empty() : Optional.of(FileFlaw.WRONG);
        }
    }
}
