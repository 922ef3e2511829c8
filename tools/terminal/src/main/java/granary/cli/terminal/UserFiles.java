package granary.cli.terminal;

import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import java.io.IOException;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Reads and writes the text files that a user names, and ends the command with the reason if that fails. */
public final class UserFiles {
    /** This limit is above the largest evidence file, which holds a whole batch. */
    public static final int MAX_BYTES = 16 << 20;

    private UserFiles() {}

    public static void writeOrFail(Path file, String text) {
        writeOrFail(file, out -> out.write(text));
    }

    public static void writeOrFail(Path file, AtomicFile.Text text) {
        try {
            Optional<PrintStream> own = ownStreamTo(file);
            if (own.isPresent()) {
                var out = new PrintWriter(own.get(), false, StandardCharsets.UTF_8);
                text.writeTo(out);
                if (out.checkError()) {
                    throw new IOException("it is full or closed");
                }
            } else if (Files.exists(file) && !Files.isRegularFile(file)) {
                // A pipe or a device must not be replaced.
                try (Writer out = Files.newBufferedWriter(file)) {
                    text.writeTo(out);
                }
            } else {
                AtomicFile.replace(file, text);
            }
        } catch (IOException e) {
            throw SetupException.unwritable(file, e);
        }
    }

    /** Checks in advance a file that will be written only after something that cannot be undone. */
    public static void requireWritable(Path file) {
        Path folder;
        try {
            folder = AtomicFile.targetOf(file).toAbsolutePath().getParent();
        } catch (IOException e) {
            throw new SetupException("cannot write to " + file + ": " + e, e);
        }
        boolean replaceable = Files.notExists(file) || Files.isRegularFile(file);
        if (!replaceable || folder == null || !Files.isDirectory(folder) || !Files.isWritable(folder)) {
            throw new SetupException("cannot write to " + file);
        }
    }

    public static String read(Path file) {
        return read(file, MAX_BYTES);
    }

    public static String read(Path file, long maxBytes) {
        try (var in = Files.newInputStream(file)) {
            byte[] bytes = in.readNBytes(Math.toIntExact(maxBytes + 1));
            if (bytes.length > maxBytes) {
                throw new SetupException(file + " is too large to be one of the ledger's files");
            }
            return new String(bytes, StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw SetupException.unreadable(file, e);
        }
    }

    /** Replacing the file behind standard output would lose what it has, and the command's answer too. */
    private static Optional<PrintStream> ownStreamTo(Path file) throws IOException {
        if (isSame(file, Path.of("/dev/fd/1"))) {
            return Optional.of(System.out);
        }
        return isSame(file, Path.of("/dev/fd/2")) ? Optional.of(System.err) : Optional.empty();
    }

    private static boolean isSame(Path one, Path other) throws IOException {
        return Files.exists(one) && Files.exists(other) && Files.isSameFile(one, other);
    }
}
