package granary.runtime.disk;

import granary.protocol.port.ImmutableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/**
 * Reads and writes one file in the format of a {@link HistoryFolder}, at any path, for an operator's commands. A draft's
 * methods throw an {@link UncheckedIOException} if the disk fails.
 */
public final class HistoryFile implements ImmutableFiles.Draft {
    private final Path path;
    private final Path partial;
    private final ChunkWriter writer;

    private HistoryFile(Path path, ImmutableFiles.Name name) throws IOException {
        this.path = path;
        partial = path.resolveSibling(".writing-" + UUID.randomUUID());
        writer = new ChunkWriter(name, partial);
    }

    /** Opens a copy of a node's file, whatever it is called now. */
    public static ImmutableFiles.Reader open(Path path) throws IOException {
        return new ChunkedFile(null, path, new BadSectors(), () -> {});
    }

    /** Begins a file of which a node would accept a copy under this name. */
    public static ImmutableFiles.Draft create(Path path, ImmutableFiles.Name name) throws IOException {
        return new HistoryFile(path.toAbsolutePath(), name);
    }

    @Override
    public void append(byte[] bytes) {
        try {
            writer.append(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public ImmutableFiles.Reader sync() {
        try (writer) {
            writer.finish();
            return open(partial);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void publish() {
        try {
            Files.move(partial, path, StandardCopyOption.ATOMIC_MOVE);
            Folders.sync(path.resolveSibling("."));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void discard() {
        try (writer) {
            Files.deleteIfExists(partial);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
