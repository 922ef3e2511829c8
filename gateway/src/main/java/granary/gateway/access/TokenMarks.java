package granary.gateway.access;

import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Shows that a token has not been revoked, by a file that no restore can bring back. Each token has an empty mark, which
 * revoking deletes, and a stamp that names the token and the mark's change time. No copy of a file can reproduce that.
 */
record TokenMarks(Path folder) {
    void make(String name, String sha256) {
        try {
            Files.createDirectories(folder);
            Files.deleteIfExists(mark(name));
            Folders.sync(Files.createFile(mark(name)));
            Folders.sync(Files.writeString(stamp(name), stampOf(name, sha256)));
            Folders.sync(folder);
            Folders.sync(folder.resolve(".."));
        } catch (IOException e) {
            throw new SetupException("cannot write " + mark(name) + ": " + e, e);
        }
    }

    void remove(String name) {
        try {
            Files.deleteIfExists(mark(name));
            Folders.sync(folder);
        } catch (IOException e) {
            throw new SetupException("cannot delete " + mark(name) + ": " + e, e);
        }
    }

    boolean vouchFor(String name, String sha256) {
        try {
            return Files.readString(stamp(name)).equals(stampOf(name, sha256));
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw unreadable(name, e);
        }
    }

    /** Returns the hash of the token that was last marked under this name, whether or not its mark is still good. */
    Optional<String> lastMarked(String name) {
        try {
            return Optional.of(Files.readString(stamp(name)).replaceFirst("(?s) .*", ""));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw unreadable(name, e);
        }
    }

    private SetupException unreadable(String name, IOException cause) {
        return new SetupException("cannot read " + stamp(name) + ". It must belong to the gateway's user", cause);
    }

    private String stampOf(String name, String sha256) throws IOException {
        return sha256 + " " + ((FileTime) Files.getAttribute(mark(name), "unix:ctime")).to(TimeUnit.NANOSECONDS) + "\n";
    }

    private Path mark(String name) {
        return folder.resolve(name + ".mark");
    }

    private Path stamp(String name) {
        return folder.resolve(name + ".stamp");
    }
}
