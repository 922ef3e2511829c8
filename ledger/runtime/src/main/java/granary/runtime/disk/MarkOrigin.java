package granary.runtime.disk;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.runtime.monitor.ThrottledLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/**
 * A file beside a vote mark that holds its own inode and time of birth, so that a copy of it is known on any machine. It is replaced
 * as the node signs, and so a copy that is written over it in place is known too. Reboots, renames and changes of owner keep both.
 *
 * <p>A mark without a sound origin is believed. That is so before a node's first start, after an earlier release, and once an
 * operator has vouched for a moved folder by deleting the origin.
 */
public final class MarkOrigin {
    private static final int FILE_BYTES = Hash.BYTES + 3 * Long.BYTES + Integer.BYTES;

    /** Other file systems may number their files anew at each mount. */
    private static final Set<String> WITH_LASTING_INODES =
            Set.of("ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs", "tmpfs");

    private static final ThrottledLog LOG = new ThrottledLog(LoggerFactory.getLogger(MarkOrigin.class));

    private record Content(Hash network, long serial, long inode, long bornMillis) {
        byte[] withChecksum() {
            LayoutWriter out = new LayoutWriter(FILE_BYTES)
                    .put(network)
                    .i64(serial)
                    .i64(inode)
                    .i64(bornMillis);
            var checksum = new CRC32C();
            checksum.update(out.toArray());
            return out.i32((int) checksum.getValue()).toArray();
        }
    }

    private final Path path;
    private final Hash network;

    public MarkOrigin(Path mark, Hash network) {
        path = mark.resolveSibling(mark.getFileName() + ".origin");
        this.network = network;
    }

    /** Whether this is the very file that the node wrote last. */
    public boolean isOriginal() throws IOException {
        Optional<Content> content = read();
        return content.isPresent() && describesThisFile(content.get());
    }

    /** Vouches that the mark is its node's latest, although it was copied. */
    public void delete() throws IOException {
        if (Files.deleteIfExists(path)) {
            Folders.sync(path.resolveSibling("."));
        }
    }

    /** Whether a mark with that serial number may be the one that the node wrote last. */
    boolean admits(long serial) {
        try {
            Optional<Content> content = read();
            return content.isEmpty() || (serial >= content.get().serial && describesThisFile(content.get()));
        } catch (IOException e) {
            throw new DiskFailedException("cannot read " + path + ": " + e, e);
        }
    }

    /** Call this only once the mark durably has that number. It needs no sync, since an earlier or torn origin admits the mark too. */
    void renew(long serial) {
        Path next = path.resolveSibling(path.getFileName() + ".next");
        try {
            Files.deleteIfExists(next);
            FileTime born = birthOf(Files.createFile(next));
            Files.write(next, new Content(network, serial, inodeOf(next), born.toMillis()).withChecksum());
            // Where files have no time of birth, Java gives that of the last modification.
            Files.setLastModifiedTime(next, born);
            Files.move(next, path, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            LOG.warn(
                    "origin",
                    () -> "cannot write %s, so a restore of this node's whole folder may go unnoticed: %s"
                            .formatted(path, e));
        }
    }

    private boolean describesThisFile(Content content) throws IOException {
        return content.bornMillis == birthOf(path).toMillis()
                && (content.inode == inodeOf(path)
                        || !WITH_LASTING_INODES.contains(
                                Files.getFileStore(path).type()));
    }

    private Optional<Content> read() throws IOException {
        try (var file = Files.newInputStream(path)) {
            byte[] stored = file.readNBytes(FILE_BYTES);
            var in = new LayoutReader(Arrays.copyOf(stored, FILE_BYTES));
            return Optional.of(new Content(Hash.read(in), in.i64(), in.i64(), in.i64()))
                    .filter(content ->
                            content.network.equals(network) && Arrays.equals(stored, content.withChecksum()));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        }
    }

    private static FileTime birthOf(Path file) throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).creationTime();
    }

    private static long inodeOf(Path file) throws IOException {
        return (Long) Files.getAttribute(file, "unix:ino");
    }
}
