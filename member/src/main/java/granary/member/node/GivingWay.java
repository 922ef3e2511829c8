package granary.member.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * On a machine that it shares, a node that has just started uses only the processor time that the others leave. A cold
 * JVM wants several cores for a while, and Linux shares by thread, so many that start together would starve the nodes
 * that are carrying the ledger. It does nothing unless the process has the right to raise its priority again.
 */
public final class GivingWay {
    static final String SHARED_MACHINE = "granary.sharedMachine";

    private static final Duration COLD = Duration.ofSeconds(30);
    private static final Path THREADS = Path.of("/proc/self/task");
    private static final int SCHED_OTHER = 0;
    private static final int SCHED_IDLE = 5;
    private static final int PRIO_PROCESS = 0;

    /** To Linux's calls, this number means the calling thread. */
    private static final int CALLER = 0;

    private GivingWay() {}

    public static void whileCold() {
        if (Boolean.getBoolean(SHARED_MACHINE) && Files.isDirectory(THREADS)) {
            Thread.ofPlatform().name("giving-way").daemon().start(() -> giveWayFor(COLD));
        }
    }

    /** The calling thread keeps its place, so that it wakes in time. */
    static void giveWayFor(Duration time) {
        try {
            MethodHandle setPriority =
                    function("setpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT));
            if ((int) setPriority.invokeExact(PRIO_PROCESS, CALLER, -1) == 0) {
                try {
                    scheduleOthers(SCHED_IDLE);
                    Thread.sleep(time);
                } finally {
                    scheduleOthers(SCHED_OTHER);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (Throwable e) {
            System.err.println("granary: could not change the priority of threads: " + e);
        }
    }

    /** A new thread takes after its parent, so this goes on until it finds none that it has not seen. */
    private static void scheduleOthers(int policy) throws Throwable {
        MethodHandle setScheduler =
                function("sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));
        Set<Integer> done = new HashSet<>();
        done.add(numberOf(Path.of("/proc/thread-self").toRealPath()));
        try (Arena arena = Arena.ofConfined()) {
            for (boolean found = true; found; ) {
                found = false;
                for (int thread : threads()) {
                    if (done.add(thread)) {
                        found = true;
                        // It fails only for a thread that has just ended.
                        int _ = (int) setScheduler.invokeExact(thread, policy, arena.allocateFrom(JAVA_INT, 0));
                    }
                }
            }
        }
    }

    private static List<Integer> threads() throws IOException {
        try (Stream<Path> folders = Files.list(THREADS)) {
            return folders.map(GivingWay::numberOf).toList();
        }
    }

    private static int numberOf(Path thread) {
        return Integer.parseInt(thread.getFileName().toString());
    }

    @SuppressWarnings("restricted")
    private static MethodHandle function(String name, FunctionDescriptor type) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
    }
}
