package granary.runtime.disk;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Follows the log that RocksDB appends to, since a write to a deleted file succeeds, and so does its sync. RocksDB does
 * not name that log. But each write makes it longer, and it is only ever left for one with a higher number, while its
 * content goes into tables. Only the thread that writes may call this class.
 */
final class CurrentLog {
    private final Path folder;
    private Path file;
    private long number;
    private long bytes;

    CurrentLog(Path folder) {
        this.folder = folder;
        file = folder.resolve("0.log");
    }

    /** Whether the write that has just been made is in a log in the folder. It must be asked after every write. */
    boolean tookWrite() throws IOException {
        long before = bytes;
        bytes = size();
        return bytes > before || moveToNewer();
    }

    /** Whether the folder still has the log, or one that has taken over from it. */
    boolean isThere() throws IOException {
        return size() >= bytes || moveToNewer();
    }

    /** Returns whether there was a newer log. */
    boolean moveToNewer() throws IOException {
        long before = number;
        try (DirectoryStream<Path> logs = Files.newDirectoryStream(folder, "*.log")) {
            for (Path log : logs) {
                String digits = log.getFileName().toString().replace(".log", "");
                if (digits.matches("[0-9]{6,18}") && Long.parseLong(digits) > number) {
                    number = Long.parseLong(digits);
                    file = log;
                }
            }
        }
        bytes = size();
        return number > before;
    }

    private long size() throws IOException {
        try {
            return Files.size(file);
        } catch (NoSuchFileException _) {
            return 0;
        }
    }
}
