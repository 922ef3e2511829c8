package granary.runtime.disk;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a path that leads to one folder or to nothing, whatever is mounted on the folder's name or moved there later.
 * RocksDB opens, renames and deletes by path, on threads of its own, so no check before each step could keep it out of
 * another folder.
 *
 * <p>On Linux the path goes through an open descriptor. Without {@code /proc} it goes through a link with a random
 * name, which lies in the folder and leads back to it. No other folder has that link.
 */
final class PinnedFolder implements AutoCloseable {
    static final Path DESCRIPTORS = Path.of("/proc/self/fd");

    private static final Logger LOG = LoggerFactory.getLogger(PinnedFolder.class);
    private static final String LINK_PREFIX = ".pin-";

    private final Path name;
    private final Path path;
    private final Path descriptors;
    private final @Nullable FolderDescriptor descriptor;
    private boolean closed;

    private PinnedFolder(Path name, Path path, Path descriptors, @Nullable FolderDescriptor descriptor) {
        this.name = name;
        this.path = path;
        this.descriptors = descriptors;
        this.descriptor = descriptor;
    }

    /** @param descriptors is where the system lists this process's descriptors, if it does */
    static PinnedFolder of(Path name, Path descriptors) throws IOException {
        return pin(name, name, descriptors);
    }

    /** Pins a folder inside this one. It stays pinned when this one is closed. */
    PinnedFolder child(String child) throws IOException {
        return pin(name.resolve(child), path.resolve(child), descriptors);
    }

    private static PinnedFolder pin(Path name, Path folder, Path descriptors) throws IOException {
        if (Files.isDirectory(descriptors)) {
            var descriptor = FolderDescriptor.open(folder);
            return new PinnedFolder(name, descriptors.resolve("" + descriptor.number()), descriptors, descriptor);
        }
        String link = LINK_PREFIX + UUID.randomUUID();
        Files.createSymbolicLink(folder.resolve(link), Path.of("."));
        return new PinnedFolder(name, name.resolve(link), descriptors, null);
    }

    /** Returns the path that the operator knows, which may lead to another folder by now. */
    Path name() {
        return name;
    }

    /** Returns the path that cannot lead to another folder. It must not be used once this is closed. */
    Path path() {
        return path;
    }

    /** Whether the name still leads to this folder, so that the next start would find what is written here. */
    boolean isInPlace() {
        try {
            return Files.isSameFile(path, name);
        } catch (IOException _) {
            return false;
        }
    }

    /** Deletes the links that killed processes have left. Only the holder of the folder's lock may call this. */
    void deleteOtherLinks() throws IOException {
        try (DirectoryStream<Path> links = Files.newDirectoryStream(path, LINK_PREFIX + "*")) {
            for (Path link : links) {
                if (!link.endsWith(path.getFileName())) {
                    Files.deleteIfExists(link);
                }
            }
        }
    }

    @Override
    public void close() {
        if (closed) {
            return;
        }
        closed = true;
        try {
            if (descriptor != null) {
                descriptor.close();
            } else {
                Files.deleteIfExists(path);
            }
        } catch (IOException e) {
            LOG.debug("the next holder of {} will delete the link: {}", name, e.toString());
        }
    }
}
