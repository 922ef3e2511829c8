package granary.runtime.disk;

import granary.runtime.monitor.ThrottledLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;

/**
 * Decides when the files that a salvage could not read whole may be deleted for room. That is once the node is verified again. A node that may
 * lack the room to get that far takes its peers' word that they are.
 */
public final class UnreplacedFiles {
    /** A node with less room than this may be unable to finish a salvage, or a pack. */
    private static final long CRAMPED_BYTES = 1L << 30;

    private final ThrottledLog log = new ThrottledLog(LoggerFactory.getLogger(UnreplacedFiles.class));
    private final DataFolder folder;
    private final long crampedBytes;

    public UnreplacedFiles(DataFolder folder) {
        this(folder, CRAMPED_BYTES);
    }

    UnreplacedFiles(DataFolder folder, long crampedBytes) {
        this.folder = folder;
        this.crampedBytes = crampedBytes;
    }

    public void review(boolean isIntact, BooleanSupplier peersAreIntact) {
        try {
            Path path = folder.pinned().path();
            if (DamagedCopies.notesIn(path).isEmpty()) {
                return;
            }
            boolean isCramped = path.toFile().getUsableSpace() < crampedBytes;
            if (isIntact || (isCramped && peersAreIntact.getAsBoolean())) {
                DamagedCopies.onReplaced(path);
            } else if (isCramped) {
                log.warn(
                        "kept",
                        () -> "the disk is nearly full, but the damaged files in " + folder
                                + " are kept, since too few peers are verified to replace their history. Grow the disk");
            }
        } catch (IOException | DiskFailedException e) {
            log.warn("failed", () -> "cannot look for damaged files: " + e.getMessage());
        }
    }
}
