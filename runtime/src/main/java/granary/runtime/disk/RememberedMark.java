package granary.runtime.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * The serial number that a vote mark last had on the running machine. It is kept in a folder in memory, so it outlasts
 * the process, and no restored copy of the node's folder takes it back. A machine that has restarted, or cannot write
 * there, remembers nothing.
 */
final class RememberedMark {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");

    private final Hash network;
    private final Path mark;

    RememberedMark(Hash network, Path mark) {
        this.network = network;
        this.mark = mark;
    }

    /** Returns 0 if nothing is remembered. */
    long recall() {
        try (InputStream in = Files.newInputStream(ownPlace(), NOFOLLOW_LINKS)) {
            byte[] noted = in.readNBytes(Long.BYTES);
            return noted.length == Long.BYTES ? new LayoutReader(noted).i64() : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    /** Call this only once the mark durably has that number. */
    void note(long serial) {
        try {
            if (Files.notExists(place(), NOFOLLOW_LINKS)) {
                Files.newOutputStream(place(), CREATE_NEW).close();
                Files.setPosixFilePermissions(place(), PosixFilePermissions.fromString("rw-------"));
                Files.setOwner(place(), Files.getOwner(mark));
            }
            try (OutputStream out = Files.newOutputStream(ownPlace(), WRITE, NOFOLLOW_LINKS)) {
                out.write(new LayoutWriter(Long.BYTES).i64(serial).toArray());
            }
        } catch (IOException _) {
            // An earlier note, or none, may miss a restore. It never makes a true mark seem old.
        }
    }

    /** The folder is open to all, and another user's file could say anything. */
    private Path ownPlace() throws IOException {
        Path place = place();
        if (!ownerOf(place).equals(ownerOf(mark.toRealPath()))) {
            throw new IOException(place + " is another user's");
        }
        return place;
    }

    private Path place() throws IOException {
        Path real = mark.toRealPath();
        byte[] name =
                new LayoutWriter().put(network).text(ownerOf(real) + ":" + real).toArray();
        return SHARED_MEMORY.resolve("granary-vote-mark-" + HashDomain.LEAF.hash(name));
    }

    private static Object ownerOf(Path file) throws IOException {
        return Files.getAttribute(file, "unix:uid", NOFOLLOW_LINKS);
    }
}
