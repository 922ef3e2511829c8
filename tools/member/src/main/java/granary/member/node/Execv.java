package granary.member.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import granary.runtime.SetupException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.List;

/** Replaces this process by another program through the C library's {@code execv}, for which Java has no method. */
final class Execv {
    private Execv() {}

    /** This method never returns. The first word is the program's path. */
    @SuppressWarnings("restricted")
    static void replaceThisProcess(List<String> words) {
        Linker linker = Linker.nativeLinker();
        MethodHandle execv = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("execv"), FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
        try (Arena arena = Arena.ofConfined()) {
            // The arena zeroes the array, so its last element is the null pointer that ends the list.
            MemorySegment argv = arena.allocate(ADDRESS, words.size() + 1L);
            for (int i = 0; i < words.size(); i++) {
                argv.setAtIndex(ADDRESS, i, arena.allocateFrom(words.get(i)));
            }
            var _ = (int) execv.invokeExact(argv.getAtIndex(ADDRESS, 0), argv);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call execv", e);
        }
        throw new SetupException("cannot run " + words.getFirst());
    }
}
