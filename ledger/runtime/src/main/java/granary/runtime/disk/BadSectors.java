package granary.runtime.disk;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Tells a sector that stays unreadable, which is damage, from a read that merely fails for a while. Any thread may use it. */
final class BadSectors {
    /** A read that has kept failing for this long has met a bad sector. */
    static final Duration PATIENCE = Duration.ofSeconds(30);

    private static final int SECTOR_BYTES = 512;
    private static final int READ_BYTES = 64 << 10;

    /** Reads at a position of a file. Tests put in a device with bad sectors. */
    interface Device {
        int read(FileChannel file, ByteBuffer into, long position) throws IOException;
    }

    private final Device device;
    private final LongSupplier nanoTime;
    private final Map<String, Long> failingSinceNanos = new ConcurrentHashMap<>();

    BadSectors() {
        this(FileChannel::read, System::nanoTime);
    }

    BadSectors(Device device, LongSupplier nanoTime) {
        this.device = device;
        this.nanoTime = nanoTime;
    }

    int read(FileChannel file, ByteBuffer into, long position) throws IOException {
        return device.read(file, into, position);
    }

    /** Notes that a read of that place has failed, and returns whether the place now counts as damaged. */
    boolean onFailed(String place) {
        long nowNanos = nanoTime.getAsLong();
        return nowNanos - failingSinceNanos.computeIfAbsent(place, _ -> nowNanos) >= PATIENCE.toNanos();
    }

    void onRead(String place) {
        failingSinceNanos.remove(place);
    }

    /** Reads the whole file, and returns whether it has a bad sector. It throws if the file does not open, or it is too soon to say. */
    boolean areIn(Path path) throws IOException {
        // A file keeps its name and its time when it is set aside, and a new database uses the same names.
        String place = path.getFileName() + " " + Files.getLastModifiedTime(path);
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ)) {
            var part = ByteBuffer.allocate(READ_BYTES);
            for (long at = 0; at < file.size(); at += READ_BYTES) {
                if (!fill(file, part.clear(), at)) {
                    if (onFailed(place)) {
                        return true;
                    }
                    throw new IOException("a part of %s cannot be read. If that lasts for %d s, it counts as damage"
                            .formatted(path.getFileName(), PATIENCE.toSeconds()));
                }
            }
        }
        onRead(place);
        return false;
    }

    /** Copies the file, with zeros for each sector that cannot be read. */
    void copyAround(Path path, Path copy) throws IOException {
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.READ);
                var out = new BufferedOutputStream(Files.newOutputStream(copy))) {
            long size = file.size();
            for (long at = 0; at < size; at += SECTOR_BYTES) {
                var sector = ByteBuffer.allocate((int) Math.min(SECTOR_BYTES, size - at));
                out.write(fill(file, sector, at) ? sector.array() : new byte[sector.capacity()]);
            }
        }
    }

    /** Returns false if the device reports an error. */
    private boolean fill(FileChannel file, ByteBuffer part, long at) {
        try {
            for (int read = 0; part.hasRemaining() && read >= 0; ) {
                read = device.read(file, part, at + part.position());
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
