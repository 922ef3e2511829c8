package granary.runtime.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** An open folder, and the number of its descriptor, which Java's own channels do not tell. */
final class FolderDescriptor {
    private static final MethodHandle OPENDIR = function("opendir", ADDRESS);
    private static final MethodHandle DIRFD = function("dirfd", JAVA_INT);
    private static final MethodHandle CLOSEDIR = function("closedir", JAVA_INT);

    private final MemorySegment stream;

    private FolderDescriptor(MemorySegment stream) {
        this.stream = stream;
    }

    static FolderDescriptor open(Path folder) throws IOException {
        MemorySegment stream;
        try (Arena arena = Arena.ofConfined()) {
            stream = (MemorySegment) call(OPENDIR, arena.allocateFrom(folder.toString()));
        }
        if (stream.address() == 0) {
            throw new IOException("cannot open the folder " + folder);
        }
        return new FolderDescriptor(stream);
    }

    int number() {
        return (int) call(DIRFD, stream);
    }

    /** This method must be called only once. */
    void close() {
        var _ = call(CLOSEDIR, stream);
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, MemoryLayout result) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, ADDRESS));
    }

    private static Object call(MethodHandle function, MemorySegment argument) {
        try {
            return function.invoke(argument);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
    }
}
