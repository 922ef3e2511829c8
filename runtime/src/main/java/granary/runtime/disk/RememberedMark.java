package granary.runtime.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.port.VoteMark.Stamp;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/**
 * What the running machine remembers of a vote mark. It is kept in a folder in memory, so it outlasts the process, and no
 * restored copy of the node's folder takes it back. A machine that has restarted, or cannot write there, remembers nothing.
 */
final class RememberedMark {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final int FILE_BYTES = 4 * Long.BYTES;

    private final Hash network;
    private final Path mark;

    RememberedMark(Hash network, Path mark) {
        this.network = network;
        this.mark = mark;
    }

    /** Returns the stamps that the mark may hold, or none if nothing is remembered. */
    List<Stamp> recall() {
        try (InputStream in = Files.newInputStream(ownPlace(), NOFOLLOW_LINKS)) {
            byte[] noted = in.readNBytes(FILE_BYTES);
            return noted.length == FILE_BYTES ? new LayoutReader(noted).each(2, Stamp::read) : List.of();
        } catch (IOException _) {
            return List.of();
        }
    }

    /** Notes that the mark holds one of these stamps. */
    void note(Stamp one, Stamp other) {
        try {
            if (Files.notExists(place(), NOFOLLOW_LINKS)) {
                Files.newOutputStream(place(), CREATE_NEW).close();
                Files.setPosixFilePermissions(place(), PosixFilePermissions.fromString("rw-------"));
                Files.setOwner(place(), Files.getOwner(mark));
            }
            try (OutputStream out = Files.newOutputStream(ownPlace(), WRITE, NOFOLLOW_LINKS)) {
                out.write(new LayoutWriter(FILE_BYTES).put(one).put(other).toArray());
            }
        } catch (IOException _) {
            forget();
        }
    }

    private void forget() {
        try {
            Files.deleteIfExists(place());
        } catch (IOException _) {
            // It is another user's, and is not believed. Or it is out of date, and costs a fence.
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
