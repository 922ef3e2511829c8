package granary.runtime.disk;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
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
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An orderer's or executor's {@link VoteMark}, as a file of one stamp, a serial number and their checksum. It is overwritten in place,
 * which takes one sync and no new room. Like PostgreSQL's control file, it relies on a disk to write one sector whole or
 * not at all. A disk that tears it all the same leaves a damaged mark, which is safe.
 *
 * <p>Each write raises the number, which the machine also keeps in a {@link RememberedMark}. A mark with a lower one was
 * restored. A mark with a higher one has merely been in use elsewhere. Unless the machine remembers that very number, the
 * {@link MarkOrigin} must also show that the mark is no copy.
 */
public final class VoteMarkFile {
    private static final Logger LOG = LoggerFactory.getLogger(VoteMarkFile.class);
    private static final int FILE_BYTES = 3 * Long.BYTES + Integer.BYTES;

    /** A backup that is written over the origin in place is noticed once the node has signed for this long after it was taken. */
    private static final long ORIGIN_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Content(Stamp stamp, long serial) {
        static Content read(LayoutReader in) {
            return new Content(Stamp.read(in), in.i64());
        }

        byte[] withChecksum() {
            LayoutWriter out = new LayoutWriter(FILE_BYTES).put(stamp).i64(serial);
            var checksum = new CRC32C();
            checksum.update(out.toArray());
            return out.i32((int) checksum.getValue()).toArray();
        }
    }

    private final Path path;
    private final RememberedMark memory;
    private final MarkOrigin origin;
    private final WriteTimer timer = new WriteTimer();
    private @Nullable VoteMark current;
    private long originDueNanos = System.nanoTime();

    public VoteMarkFile(Path path, Hash network, NodeId orderer, byte[] keySeed) {
        this(path, network, new RememberedMark(network, orderer, keySeed, path));
    }

    private VoteMarkFile(Path path, Hash network, RememberedMark memory) {
        this.path = path.toAbsolutePath();
        this.memory = memory;
        origin = new MarkOrigin(this.path, network);
    }

    /** Writes the mark of an orderer that has never run. It is old at once if the machine remembers a vote of that orderer. */
    public static void create(Path path, Hash network, NodeId orderer) {
        withoutKey(path, network, orderer).writeFile(new Content(Stamp.FIRST, 0));
    }

    /** As {@link #read}, for display only: without the key, a forged note can make the mark seem old. */
    public static @Nullable Stamp inspect(Path path, Hash network, NodeId orderer) {
        return withoutKey(path, network, orderer).read();
    }

    /** Deletes what this machine remembers of a network's marks. This is only for a network that will never run again. */
    public static void forget(Hash network) {
        RememberedMark.forget(network);
    }

    private static VoteMarkFile withoutKey(Path path, Hash network, NodeId orderer) {
        return new VoteMarkFile(path, network, new RememberedMark(network, orderer, null, path));
    }

    /** Returns the disk of a new incarnation, with this mark beside it. */
    public Disk beside(Disk disk, Workers workers) {
        if (disk instanceof GroupCommitDisk watched) {
            watched.alsoWaitFor(timer);
        }
        return new MarkedDisk(disk, open(workers));
    }

    /**
     * Opens the mark for a new incarnation. A mark that cannot be read just now is not a lost one, so that throws a
     * {@link DiskFailedException}, and the host tries again.
     */
    public synchronized VoteMark open(Workers workers) {
        Content found = readUnlessOld();
        if (found == null) {
            LOG.warn(
                    "the vote mark {} is missing, damaged or old, so this node cannot tell that its data is current. An orderer"
                            + " takes a fence, and an executor has its peers confirm its block log. If the mark is merely not mounted, stop the node."
                            + " If the stopped node was only moved here, and has run nowhere since, stop it and delete {}.origin",
                    path,
                    path);
        } else {
            // An incarnation that crashed may have written it and not synced it.
            writeFile(found);
            origin.renew(found.serial);
        }
        var opened = new Opened(found == null ? null : found.stamp, workers);
        current = opened;
        return opened;
    }

    /** Returns null if the mark is missing or damaged, or if its node may have written a later one. */
    public @Nullable Stamp read() {
        Content content = readUnlessOld();
        return content == null ? null : content.stamp;
    }

    /** The memory is read first, since a running node may write both meanwhile. */
    private @Nullable Content readUnlessOld() {
        long remembered = memory.recall();
        Content content = readFile();
        if (content == null || content.serial < remembered) {
            return null;
        }
        return (remembered > 0 && content.serial == remembered) || origin.admits(content.serial) ? content : null;
    }

    private @Nullable Content readFile() {
        try (var file = Files.newInputStream(path)) {
            byte[] stored = file.readNBytes(FILE_BYTES);
            Content content = stored.length < FILE_BYTES ? null : Content.read(new LayoutReader(stored));
            return content != null && Arrays.equals(stored, content.withChecksum()) ? content : null;
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException e) {
            throw new DiskFailedException("cannot read the vote mark " + path + ": " + e, e);
        }
    }

    /**
     * Returns once the stamp will survive a loss of power. The serial number is at least the time, so that it also rises
     * past those of a mark that was lost. A wrong clock can only hide a restore from before that loss.
     */
    public synchronized void write(Stamp stamp) {
        Content before = readFile();
        long last = Math.max(before == null ? 0 : before.serial, memory.lastRecalled());
        long serial = Math.max(last + 1, ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
        writeFile(new Content(stamp, serial));
        if (System.nanoTime() - originDueNanos >= 0) {
            originDueNanos = System.nanoTime() + ORIGIN_NANOS;
            origin.renew(serial);
        }
    }

    /** The file is opened each time, in case it was replaced. */
    private void writeFile(Content content) {
        try {
            Path folder = path.resolveSibling("");
            boolean isNew = Files.notExists(path);
            if (isNew) {
                Files.createDirectories(folder);
            }
            try (var file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                ByteBuffer bytes = ByteBuffer.wrap(content.withChecksum());
                while (bytes.hasRemaining()) {
                    file.write(bytes);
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
        memory.note(content.serial);
    }

    /** A task of an incarnation that has ended must not put an older stamp over its successor's. */
    private synchronized boolean writeFor(Opened writer, Stamp stamp) {
        boolean isCurrent = writer.equals(current);
        if (isCurrent) {
            timer.time(() -> write(stamp));
        }
        return isCurrent;
    }

    private final class Opened implements VoteMark {
        private final @Nullable Stamp found;
        private final Workers workers;
        private final boolean wasInUse = Files.exists(path) || memory.lastRecalled() > 0;

        Opened(@Nullable Stamp found, Workers workers) {
            this.found = found;
            this.workers = workers;
        }

        @Override
        public @Nullable Stamp found() {
            return found;
        }

        @Override
        public boolean wasInUse() {
            return wasInUse;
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
