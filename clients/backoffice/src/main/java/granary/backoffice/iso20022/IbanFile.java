package granary.backoffice.iso20022;

import granary.runtime.SetupException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/** Gives all of a process's requests one {@link IbanTable}, which is parsed again only when its file has changed. */
public final class IbanFile {
    /** The time alone would miss two writes within one tick of the clock, and a copy that keeps the time. */
    private record Stamp(FileTime modified, long checksum) {}

    private final Path file;
    private Optional<Stamp> parsed = Optional.empty();
    private @Nullable IbanTable table;

    public IbanFile(Path file) {
        this.file = file;
    }

    /** Returns what {@link IbanTable#read} would now, or throws an {@link UnusableIbansException}. */
    public synchronized IbanTable read() {
        try {
            return present();
        } catch (SetupException e) {
            throw new UnusableIbansException(e);
        }
    }

    private IbanTable present() {
        Optional<Stamp> now = stamp();
        while (table == null || !now.equals(parsed)) {
            // The old table must not take up room while the new one is built.
            table = null;
            table = IbanTable.read(file);
            parsed = now;
            now = stamp();
        }
        return table;
    }

    private Optional<Stamp> stamp() {
        try (var in = new CheckedInputStream(Files.newInputStream(file), new CRC32C())) {
            in.transferTo(OutputStream.nullOutputStream());
            return Optional.of(
                    new Stamp(Files.getLastModifiedTime(file), in.getChecksum().getValue()));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw SetupException.unreadable(file, e);
        }
    }
}
