package granary.runtime.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;

/** Makes the system forget its copy of a synced file, so that the next read comes from the device. Java has no call for that. */
final class PageCache {
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final CFunction FOPEN = new CFunction("fopen", ADDRESS, ADDRESS, ADDRESS);
    private static final CFunction FILENO = new CFunction("fileno", JAVA_INT, ADDRESS);
    private static final CFunction FCLOSE = new CFunction("fclose", JAVA_INT, ADDRESS);
    private static final CFunction FADVISE =
            new CFunction("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

    private PageCache() {}

    static void drop(Path file) throws IOException {
        if (!FADVISE.exists()) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            var stream = (MemorySegment) FOPEN.call(arena.allocateFrom(file.toString()), arena.allocateFrom("r"));
            if (stream.address() == 0) {
                throw new IOException("cannot open " + file);
            }
            var _ = FADVISE.call(FILENO.call(stream), 0L, 0L, POSIX_FADV_DONTNEED);
            var _ = FCLOSE.call(stream);
        }
    }
}
