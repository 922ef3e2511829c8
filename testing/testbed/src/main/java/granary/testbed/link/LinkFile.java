package granary.testbed.link;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import granary.runtime.link.ConnectionHook;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * The conditions of a real node's link, in a file beside its data folder, so that they outlive a restart or a wipe. The
 * file is one word of memory that the processes share, so the node can look at it for every write.
 */
public final class LinkFile implements Supplier<LinkConditions> {
    private static final VarHandle WORD = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final ByteBuffer shared;

    private LinkFile(Path dataDir) {
        try (var file = FileChannel.open(beside(dataDir), CREATE, READ, WRITE)) {
            shared = file.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot map " + beside(dataDir), e);
        }
    }

    /** The first call for a node must come before its process starts. */
    public static void write(Path dataDir, LinkConditions conditions) {
        WORD.setVolatile(
                new LinkFile(dataDir).shared,
                0,
                (long) conditions.delayMicros() << Integer.SIZE | conditions.megabits());
    }

    /** A node without the file keeps its plain sockets. */
    public static ConnectionHook hookFor(Path dataDir) {
        return Files.exists(beside(dataDir)) ? new EmulatedLink(new LinkFile(dataDir)) : ConnectionHook.NONE;
    }

    @Override
    public LinkConditions get() {
        long word = (long) WORD.getVolatile(shared, 0);
        return new LinkConditions((int) (word >>> Integer.SIZE), (int) word);
    }

    private static Path beside(Path dataDir) {
        return dataDir.resolveSibling("link");
    }
}
