package granary.runtime.monitor;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Rotates the file to which standard error is appended, where no supervisor does so. */
record LogFile(Path path) {
    static final long MAX_BYTES = 4 << 20;

    /** The file is copied and truncated, since standard error would follow a file that was renamed. */
    void rollIfFull() {
        if (path.toFile().length() < MAX_BYTES) {
            return;
        }
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
            Files.copy(path, path.resolveSibling(path.getFileName() + ".1"), StandardCopyOption.REPLACE_EXISTING);
            file.truncate(0);
        } catch (IOException _) {
            // The disk is full or failing, and the next line tries again.
        }
    }
}
