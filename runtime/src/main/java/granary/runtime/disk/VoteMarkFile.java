package granary.runtime.disk;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.port.Disk;
import granary.protocol.port.VoteMark;
import granary.protocol.port.VoteMark.Stamp;
import granary.protocol.port.Workers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An orderer's {@link VoteMark}, as a file of one stamp and its checksum. It is overwritten in place, which takes one
 * sync and no new room. Like PostgreSQL's control file, it relies on a disk to write one sector whole or not at all. A
 * disk that tears it all the same leaves a damaged mark, which is safe. The machine also keeps the stamp in a {@link RememberedMark}.
 */
public final class VoteMarkFile {
    private static final Logger LOG = LoggerFactory.getLogger(VoteMarkFile.class);
    private static final int STAMP_BYTES = 2 * Long.BYTES;
    private static final int FILE_BYTES = STAMP_BYTES + Integer.BYTES;

    private final Path path;
    private final RememberedMark memory;
    private @Nullable VoteMark current;

    public VoteMarkFile(Path path, Hash network) {
        this.path = path.toAbsolutePath();
        memory = new RememberedMark(network, this.path);
    }

    /** Returns the disk of a new incarnation, with this mark beside it. */
    public Disk beside(Disk disk, Workers workers) {
        return new MarkedDisk(disk, open(workers));
    }

    /**
     * Opens the mark for a new incarnation. A mark that cannot be read just now is not a lost one, so that throws a
     * {@link DiskFailedException}, and the host tries again.
     */
    public synchronized VoteMark open(Workers workers) {
        Stamp found = read();
        if (found == null) {
            LOG.warn(
                    "the vote mark {} is missing, damaged or old, so this orderer cannot tell that its data is current, and will"
                            + " take a fence. If the mark is merely not mounted, stop the node",
                    path);
        } else {
            // An incarnation that crashed may have written it and not synced it.
            writeFile(found);
        }
        var opened = new Opened(found, workers);
        current = opened;
        return opened;
    }

    /** Returns null if the mark is missing or damaged, or if the machine remembers that it has since held another stamp. */
    public @Nullable Stamp read() {
        Stamp stamp = readFile();
        List<Stamp> remembered = memory.recall();
        return stamp != null && (remembered.isEmpty() || remembered.contains(stamp)) ? stamp : null;
    }

    private @Nullable Stamp readFile() {
        try (var file = Files.newInputStream(path)) {
            byte[] stored = file.readNBytes(FILE_BYTES);
            Stamp stamp = stored.length < FILE_BYTES ? null : Stamp.read(new LayoutReader(stored));
            return stamp != null && Arrays.equals(stored, contentFor(stamp)) ? stamp : null;
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException e) {
            throw new DiskFailedException("cannot read the vote mark " + path + ": " + e, e);
        }
    }

    /**
     * Returns once the stamp will survive a loss of power. Wherever the process is killed meanwhile, the machine's
     * memory does not contradict the file.
     */
    public synchronized void write(Stamp stamp) {
        Stamp before = readFile();
        if (before != null && memory.recall().contains(before)) {
            memory.note(before, stamp);
        }
        writeFile(stamp);
        memory.note(stamp, stamp);
    }

    /** The file is opened each time, in case it was replaced. */
    private void writeFile(Stamp stamp) {
        try {
            Path folder = path.resolveSibling("");
            boolean isNew = Files.notExists(path);
            if (isNew) {
                Files.createDirectories(folder);
            }
            try (var file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                ByteBuffer content = ByteBuffer.wrap(contentFor(stamp));
                while (content.hasRemaining()) {
                    file.write(content);
                }
                file.force(false);
            }
            if (isNew) {
                Folders.sync(folder);
                Folders.sync(folder.resolve(".."));
            }
        } catch (IOException e) {
            throw new DiskFailedException("cannot write the vote mark " + path + ": " + e, e);
        }
    }

    /** A task of an incarnation that has ended must not put an older stamp over its successor's. */
    private synchronized boolean writeFor(Opened writer, Stamp stamp) {
        boolean isCurrent = writer.equals(current);
        if (isCurrent) {
            write(stamp);
        }
        return isCurrent;
    }

    private static byte[] contentFor(Stamp stamp) {
        var checksum = new CRC32C();
        checksum.update(stamp.encode());
        return new LayoutWriter(FILE_BYTES)
                .put(stamp)
                .i32((int) checksum.getValue())
                .toArray();
    }

    private final class Opened implements VoteMark {
        private final @Nullable Stamp found;
        private final Workers workers;

        Opened(@Nullable Stamp found, Workers workers) {
            this.found = found;
            this.workers = workers;
        }

        @Override
        public @Nullable Stamp found() {
            return found;
        }

        @Override
        public void write(Stamp stamp, Runnable durable) {
            workers.run(() -> writeFor(this, stamp), written -> {
                if (written) {
                    durable.run();
                }
            });
        }
    }
}
