package granary.runtime.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.runtime.monitor.ThrottledLog;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The serial number that a node's vote mark last had on the running machine, at any path and under any user. It is
 * kept in a folder in memory, so it outlasts the process, and no restored copy of the node's folder takes it back. A
 * machine that has restarted, or cannot write there, remembers nothing.
 *
 * <p>That folder is open to all. A note is an empty file, whose name holds the number, a tag that takes the orderer's key
 * to make, and a random ending. So every user can read a note without opening a stranger's file, and none can forge one or
 * take its name first. The highest number counts, so a replayed note changes nothing.
 */
final class RememberedMark {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final String PREFIX = "granary-vote-mark-";
    private static final Pattern SERIAL_AND_TAG = Pattern.compile("([0-9a-f]{16})-([0-9a-f]{64})-.*");

    private static final ThrottledLog LOG = new ThrottledLog(LoggerFactory.getLogger(RememberedMark.class));

    private record Note(Path file, long serial) {}

    private final Hash network;
    private final String prefix;
    private final @Nullable Hash secret;
    private final Path mark;
    private final List<Note> known = new ArrayList<>();
    private boolean searched;
    private long highest;

    /** Without the seed of the orderer's key, it believes every note and makes none. */
    RememberedMark(Hash network, NodeId orderer, byte @Nullable [] keySeed, Path mark) {
        this.network = network;
        this.mark = mark;
        // Orderers had marks first, and their notes must outlast an upgrade.
        prefix = PREFIX + network + (orderer.layer() == Layer.ORDERING ? "-" : "-e") + orderer.index() + "-";
        secret = keySeed == null
                ? null
                : hash(new LayoutWriter().text(prefix).text(HexFormat.of().formatHex(keySeed)));
    }

    static void forget(Hash network) {
        try (Stream<Path> files = Files.list(SHARED_MEMORY)) {
            files.filter(file -> file.getFileName().toString().startsWith(PREFIX + network + "-"))
                    .forEach(RememberedMark::discard);
        } catch (IOException | UncheckedIOException _) {
            // Where the folder cannot be read, nothing was remembered.
        }
    }

    /** Searches the folder. Returns 0 if nothing is remembered. */
    synchronized long recall() {
        searched = true;
        known.clear();
        String pathPrefix = prefixByPath();
        try (Stream<Path> files = Files.list(SHARED_MEMORY)) {
            files.forEach(file -> {
                String name = file.getFileName().toString();
                if (name.startsWith(prefix)) {
                    admit(file, SERIAL_AND_TAG.matcher(name.substring(prefix.length())));
                } else if (pathPrefix != null && name.startsWith(pathPrefix)) {
                    highest = Math.max(highest, serialInside(file));
                }
            });
        } catch (IOException | UncheckedIOException e) {
            warn(e);
        }
        return highest;
    }

    /** Anybody can fill the folder, so it is not searched again for each vote. */
    synchronized long lastRecalled() {
        return searched ? highest : recall();
    }

    /** Call this only once the mark durably has that number. An earlier note, or none, never makes a true mark seem old. */
    synchronized void note(long serial) {
        if (secret == null) {
            return;
        }
        highest = Math.max(highest, serial);
        try {
            String name = prefix + HexFormat.of().toHexDigits(serial) + "-" + tag(secret, serial) + "-";
            var made = new Note(Files.createTempFile(SHARED_MEMORY, name, ""), serial);
            known.stream().filter(note -> note.serial <= serial).forEach(note -> discard(note.file));
            known.clear();
            known.add(made);
        } catch (IOException e) {
            warn(e);
        }
    }

    private void admit(Path file, Matcher name) {
        if (name.matches()) {
            long serial = HexFormat.fromHexDigitsToLong(name.group(1));
            if (secret == null || name.group(2).equals(tag(secret, serial))) {
                known.add(new Note(file, serial));
                highest = Math.max(highest, serial);
            }
        }
    }

    private static void discard(Path note) {
        try {
            Files.deleteIfExists(note);
        } catch (IOException _) {
            // Another user's note cannot be deleted, and does no harm beside a higher one.
        }
    }

    /** Earlier builds named a note after the mark's owner and path. One may still be there after an upgrade. */
    private @Nullable String prefixByPath() {
        try {
            Path real = mark.toRealPath();
            return PREFIX
                    + hash(new LayoutWriter().put(network).text(Files.getAttribute(real, "unix:uid") + ":" + real));
        } catch (IOException _) {
            return null;
        }
    }

    /** Such a note has no tag, so only a file of the mark's owner counts. */
    private long serialInside(Path note) {
        try {
            if (!Files.getOwner(note, NOFOLLOW_LINKS).equals(Files.getOwner(mark))
                    || !Files.isRegularFile(note, NOFOLLOW_LINKS)) {
                return 0;
            }
            try (InputStream in = Files.newInputStream(note, NOFOLLOW_LINKS)) {
                byte[] noted = in.readNBytes(Long.BYTES);
                return noted.length == Long.BYTES ? new LayoutReader(noted).i64() : 0;
            }
        } catch (IOException _) {
            return 0;
        }
    }

    private static String tag(Hash secret, long serial) {
        return hash(new LayoutWriter().put(secret).i64(serial)).toString();
    }

    private static Hash hash(LayoutWriter input) {
        return HashDomain.LEAF.hash(input.toArray());
    }

    private static void warn(Exception cause) {
        LOG.warn(
                "note",
                () -> "cannot note the vote mark in %s, so a restore of this node's whole folder would go unnoticed: %s"
                        .formatted(SHARED_MEMORY, cause));
    }
}
