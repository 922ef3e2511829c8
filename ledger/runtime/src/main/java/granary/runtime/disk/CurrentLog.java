package granary.runtime.disk;

import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log that RocksDB appends to, since a write to a deleted file succeeds, and so does its sync. RocksDB does
 * not name that log. But each write makes it longer, and it is only ever left for one with a higher number, while its
 * content goes into tables. Only the thread that writes may call this class.
 *
 * <p>A log that was cut short grows too, since RocksDB goes on at its old offset. That leaves a hole of zeros, at which
 * a replay would end. So the bytes that the log last ended with must still be there. A cut may also
 * fall inside the write that is under way, so each write is read back.
 */
final class CurrentLog implements Closeable {
    /**
     * No record is shorter, not even the empty one that a recovery may write. Neither end of a log has this many zeros:
     * it begins with a record's header, and each commit ends with a {@link CommitTally}.
     */
    private static final int SAMPLE_BYTES = 16;

    private static final byte[] HOLE = new byte[SAMPLE_BYTES];

    private final Path folder;
    private Path file;
    private long number;
    private long bytes;
    private byte[] ending = HOLE;
    private boolean mayHaveMissedALog;

    /** This is not a channel, which an interrupt would close. */
    private @Nullable RandomAccessFile reader;

    CurrentLog(Path folder) {
        this.folder = folder;
        file = folder.resolve("0.log");
    }

    /** Whether the write that has just been made is in a log in the folder. It must be asked after every write. */
    boolean tookWrite() throws IOException {
        long bytesBefore = bytes;
        byte[] endingBefore = ending;
        noteEnd();
        if (bytes > bytesBefore && isWholeUpTo(bytesBefore, endingBefore) && hasWholeWrites(bytesBefore, bytes)) {
            return true;
        }
        // A flush that began just after the write leaves an empty log, and may have deleted this one, which is still
        // open.
        boolean wasInThisLog = reader != null && hasWholeWrites(bytesBefore, reader.length());
        boolean moved = moveToNewer();
        mayHaveMissedALog = moved && bytes == 0;
        return moved && (bytes == 0 ? wasInThisLog : hasWholeWrites(0, bytes));
    }

    /** Whether a write that was not found may have gone into a log that one flush began, and the next has already ended. */
    boolean mayHaveMissedALog() {
        return mayHaveMissedALog;
    }

    /** Whether the folder still has the log, or one that has taken over from it. */
    boolean isThere() throws IOException {
        return (size() >= bytes && isWholeUpTo(bytes, ending)) || moveToNewer();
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
        if (number > before) {
            openReader();
        }
        noteEnd();
        return number > before;
    }

    @Override
    public void close() throws IOException {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    private void openReader() throws IOException {
        close();
        try {
            reader = new RandomAccessFile(file.toFile(), "r");
        } catch (FileNotFoundException _) {
            // The log has gone since it was listed. It now reads as a hole, and the next look moves on or replaces it.
        }
    }

    private void noteEnd() throws IOException {
        bytes = size();
        ending = sampleBefore(bytes);
    }

    /** The start is read too, since the log may have been cut just before its ending was noted. */
    private boolean isWholeUpTo(long offset, byte[] expected) throws IOException {
        return Arrays.equals(sampleBefore(offset), expected)
                && (bytes == 0 || !Arrays.equals(sampleBefore(SAMPLE_BYTES), HOLE));
    }

    private boolean hasWholeWrites(long from, long until) throws IOException {
        return from < until && reader != null && LogRecords.areWhole(reader, from, until);
    }

    /** A sample that the file does not have in full reads as a hole. */
    private byte[] sampleBefore(long offset) throws IOException {
        if (reader == null || offset < SAMPLE_BYTES) {
            return HOLE;
        }
        var sample = new byte[SAMPLE_BYTES];
        reader.seek(offset - SAMPLE_BYTES);
        return reader.read(sample) == SAMPLE_BYTES ? sample : HOLE;
    }

    private long size() throws IOException {
        try {
            return Files.size(file);
        } catch (NoSuchFileException _) {
            return 0;
        }
    }
}
