package granary.runtime.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.WRITE;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.runtime.monitor.ThrottledLog;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The serial number that a vote mark last had on the running machine. It is kept in a folder in memory, so it outlasts
 * the process, and no restored copy of the node's folder takes it back. A machine that has restarted, or cannot write
 * there, remembers nothing. That folder is open to all, so the note's name ends in a random number, and only a file of
 * the mark's owner counts.
 */
final class RememberedMark {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");

    private static final ThrottledLog LOG = new ThrottledLog(LoggerFactory.getLogger(RememberedMark.class));

    private final Hash network;
    private final Path mark;
    private String searchedPrefix = "";
    private @Nullable Path place;

    RememberedMark(Hash network, Path mark) {
        this.network = network;
        this.mark = mark;
    }

    /** Returns 0 if nothing is remembered. */
    synchronized long recall() {
        try {
            Path own = ownPlace();
            return own == null ? 0 : serialIn(own);
        } catch (IOException _) {
            return 0;
        }
    }

    /** Call this only once the mark durably has that number. An earlier note, or none, never makes a true mark seem old. */
    synchronized void note(long serial) {
        try {
            Path own = ownPlace();
            try (OutputStream out = Files.newOutputStream(own == null ? create() : own, WRITE, NOFOLLOW_LINKS)) {
                out.write(new LayoutWriter(Long.BYTES).i64(serial).toArray());
            }
        } catch (IOException e) {
            LOG.warn(
                    "note",
                    () ->
                            "cannot note the vote mark in %s, so a restore of this node's whole folder would go unnoticed: %s"
                                    .formatted(SHARED_MEMORY, e));
        }
    }

    private Path create() throws IOException {
        Path made = Files.createTempFile(SHARED_MEMORY, searchedPrefix, "");
        try {
            // The node's systemd unit forbids every chown, even one that changes nothing.
            Object owner = Files.getAttribute(mark, "unix:uid");
            if (!isOf(owner, made)) {
                Files.setAttribute(made, "unix:uid", owner, NOFOLLOW_LINKS);
            }
        } catch (IOException e) {
            Files.delete(made);
            throw e;
        }
        place = made;
        return made;
    }

    /** Anybody can fill the folder, so it is not searched again for each vote. */
    private @Nullable Path ownPlace() throws IOException {
        Path real = mark.toRealPath();
        Object owner = Files.getAttribute(real, "unix:uid");
        byte[] name = new LayoutWriter().put(network).text(owner + ":" + real).toArray();
        String prefix = "granary-vote-mark-" + HashDomain.LEAF.hash(name);
        if (!prefix.equals(searchedPrefix)) {
            try (Stream<Path> notes = Files.list(SHARED_MEMORY)) {
                place = notes.filter(note -> note.getFileName().toString().startsWith(prefix) && isOf(owner, note))
                        .max(Comparator.comparingLong(RememberedMark::serialIn))
                        .orElse(null);
            } catch (UncheckedIOException e) {
                throw new IOException(e);
            }
            searchedPrefix = prefix;
        }
        return place != null && isOf(owner, place) ? place : null;
    }

    private static long serialIn(Path note) {
        try (InputStream in = Files.newInputStream(note, NOFOLLOW_LINKS)) {
            byte[] noted = in.readNBytes(Long.BYTES);
            return noted.length == Long.BYTES ? new LayoutReader(noted).i64() : 0;
        } catch (IOException _) {
            return 0;
        }
    }

    private static boolean isOf(Object owner, Path note) {
        try {
            return Files.isRegularFile(note, NOFOLLOW_LINKS)
                    && Files.getAttribute(note, "unix:uid", NOFOLLOW_LINKS).equals(owner);
        } catch (IOException _) {
            return false;
        }
    }
}
