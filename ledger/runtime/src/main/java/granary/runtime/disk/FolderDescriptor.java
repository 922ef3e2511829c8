package granary.runtime.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** An open folder, and the number of its descriptor, which Java's own channels do not tell. */
final class FolderDescriptor {
    private static final CFunction OPENDIR = new CFunction("opendir", ADDRESS, ADDRESS);
    private static final CFunction DIRFD = new CFunction("dirfd", JAVA_INT, ADDRESS);
    private static final CFunction CLOSEDIR = new CFunction("closedir", JAVA_INT, ADDRESS);

    private final MemorySegment stream;

    private FolderDescriptor(MemorySegment stream) {
        this.stream = stream;
    }

    static FolderDescriptor open(Path folder) throws IOException {
        MemorySegment stream;
        try (Arena arena = Arena.ofConfined()) {
            stream = (MemorySegment) OPENDIR.call(arena.allocateFrom(folder.toString()));
        }
        if (stream.address() == 0) {
            throw new IOException("cannot open the folder " + folder);
        }
        return new FolderDescriptor(stream);
    }

    int number() {
        return (int) DIRFD.call(stream);
    }

    /** This method must be called only once. */
    void close() {
        var _ = CLOSEDIR.call(stream);
    }
}
