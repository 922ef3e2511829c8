package granary.protocol.volume;

import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.Monitor;
import java.util.Optional;
import java.util.function.Predicate;

/** Checks the files that a node finds at its start, in slices. The node is not ready until every byte of them has been read. */
public final class StartCheck {
    /** Counts what the checks of a start have read, so that an alert can tell a long check from a node that is stuck. */
    public static final String BYTES_METRIC = "start_check_bytes";

    /** A task opens no further file once it has read this much. */
    private static final long SLICE_BYTES = 64 << 20;

    /** What the end of a file counts towards a slice. */
    private static final int END_BYTES = 64 << 10;

    /** The bytes that are read at a time. */
    private static final int READ_BYTES = 1 << 18;

    public enum Depth {
        /** The end shows a file that is cut, misplaced or another node's, so that its repair need not wait. */
        END,
        WHOLE
    }

    private long sliceBytes;
    private long unreportedBytes;

    /** Checks one file by itself. */
    public static Optional<FileFlaw> flawInWhole(
            ImmutableFiles files, ImmutableFiles.Name name, Predicate<ImmutableFiles.Reader> isRight) {
        return new StartCheck().flawOf(files, name, Depth.WHOLE, isRight);
    }

    /** Runs as a task. The test says whether sound contents are those that belong there. */
    public Optional<FileFlaw> flawOf(
            ImmutableFiles files, ImmutableFiles.Name name, Depth depth, Predicate<ImmutableFiles.Reader> isRight) {
        sliceBytes += END_BYTES;
        try (ImmutableFiles.Reader file = files.open(name)) {
            if (file == null) {
                return Optional.of(FileFlaw.MISSING);
            }
            long offset = depth == Depth.WHOLE ? 0 : file.length() - 1;
            sliceBytes += file.length() - offset;
            unreportedBytes += file.length() - offset;
            do {
                if (file.read(offset, Math.clamp(file.length() - offset, 1, READ_BYTES)) == null) {
                    return Optional.of(FileFlaw.DAMAGED);
                }
                offset += READ_BYTES;
            } while (offset < file.length());
            return isRight.test(file) ? Optional.empty() : Optional.of(FileFlaw.WRONG);
        }
    }

    /** Call this between tasks. */
    public void reportTo(Monitor monitor) {
        monitor.count(BYTES_METRIC, unreportedBytes);
        unreportedBytes = 0;
    }

    /** Runs as a task, and returns whether that should end. The next file then begins another slice. */
    public boolean endsSlice() {
        boolean ends = sliceBytes >= SLICE_BYTES;
        sliceBytes = ends ? 0 : sliceBytes;
        return ends;
    }
}
