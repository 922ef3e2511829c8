package granary.protocol.volume;

import granary.protocol.message.NodeStatus;
import granary.protocol.port.Host;
import granary.protocol.port.ImmutableFiles;
import granary.protocol.port.Monitor;
import java.util.Optional;
import java.util.function.Predicate;

/** Checks the files that a node finds at its start, in slices. The node is not verified until every byte of them has been read. */
public final class StartCheck {
    /** Counts what the checks of a start have read, so that an alert can tell a long check from a node that is stuck. */
    public static final String BYTES_METRIC = "start_check_bytes";

    /** A task opens no further file once it has read this much. */
    private static final long SLICE_BYTES = 64 << 20;

    /** What the end of a file counts towards a slice. */
    private static final int END_BYTES = 64 << 10;

    /** The bytes that are read at a time. */
    private static final int READ_BYTES = 1 << 18;

    /** On a crowded machine, each slice of a start's check is followed by a rest this many times as long. */
    private static final long REST_FACTOR = 9;

    /** The shortest such rest. */
    private static final long LEAST_REST_MILLIS = 250;

    /** The longest such rest. */
    private static final long MOST_REST_MILLIS = 5000;

    public enum Depth {
        /** The end shows a file that is cut, misplaced or another node's, so that its repair need not wait. */
        END,
        WHOLE
    }

    private long sliceBytes;
    private long unreportedBytes;

    /**
     * Adds to a layer's status how far its checks have come. A node that has met one loss since its start may have others, so it
     * is not even ready until it has read everything.
     */
    public static NodeStatus amend(NodeStatus status, boolean hasReadAll, boolean hasMetLoss) {
        if (status.state() != NodeStatus.State.READY || hasReadAll) {
            return new NodeStatus(status.state(), status.height(), status.detail(), hasReadAll);
        }
        return new NodeStatus(
                        hasMetLoss ? NodeStatus.State.REFILLING : status.state(), status.height(), status.detail())
                .adding("it is checking its data");
    }

    /** Goes on with a check whose last slice began at that time. It yields to a crowded machine, unless a charter is waiting for it. */
    public static void afterSlice(Host host, long beganMillis, Runnable next) {
        if (host.workers().isCrowded() && host.membership().pending().isEmpty()) {
            long tookMillis = host.clock().steadyMillis() - beganMillis;
            host.clock().after(Math.clamp(REST_FACTOR * tookMillis, LEAST_REST_MILLIS, MOST_REST_MILLIS), next);
        } else {
            next.run();
        }
    }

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
