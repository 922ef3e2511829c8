package granary.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Makes every chown of the calling thread fail for good, as the systemd units' filter does. It is for Linux on x86-64. */
final class ChownFilter {
    private static final int SET_SECCOMP = 22;
    private static final int SET_NO_NEW_PRIVILEGES = 38;
    private static final long FILTER_MODE = 2;

    private static final int LOAD_CALL_NUMBER = 0x20;
    private static final int SKIP_IF_EQUAL = 0x15;
    private static final int RETURN = 0x06;
    private static final int ALLOW = 0x7fff0000;
    private static final int NOT_PERMITTED = 0x50001;

    private static final int CHOWN = 92;
    private static final int FCHOWN = 93;
    private static final int LCHOWN = 94;
    private static final int FCHOWNAT = 260;

    private ChownFilter() {}

    static void install() {
        long[] program = {
            step(LOAD_CALL_NUMBER, 0, 0),
            step(SKIP_IF_EQUAL, 4, CHOWN),
            step(SKIP_IF_EQUAL, 3, FCHOWN),
            step(SKIP_IF_EQUAL, 2, LCHOWN),
            step(SKIP_IF_EQUAL, 1, FCHOWNAT),
            step(RETURN, 0, ALLOW),
            step(RETURN, 0, NOT_PERMITTED)
        };
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment header = arena.allocate(JAVA_LONG, 2);
            header.set(JAVA_LONG, 0, program.length);
            header.set(ADDRESS, Long.BYTES, arena.allocateFrom(JAVA_LONG, program));
            control(SET_NO_NEW_PRIVILEGES, 1, 0);
            control(SET_SECCOMP, FILTER_MODE, header.address());
        }
    }

    private static long step(int code, int skipped, int operand) {
        return code | ((long) skipped << 16) | ((long) operand << 32);
    }

    @SuppressWarnings("restricted")
    private static void control(int option, long first, long second) {
        Linker linker = Linker.nativeLinker();
        MethodHandle prctl = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("prctl"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        int result;
        try {
            result = (int) prctl.invoke(option, first, second, 0L, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
        if (result != 0) {
            throw new IllegalStateException("the kernel refused the filter");
        }
    }
}
