package granary.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import granary.runtime.disk.CFunction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Linux back the heap with memory, in the background. The first touch takes up to 2.3 s a GiB on a virtual machine, which the first
 * burst would otherwise pay. The JVM can do this only before the node starts. See journal/executor-restart-cost.md.
 */
public final class HeapPages {
    /** A node does so if this property is true. */
    public static final String TOUCH_PROPERTY = "granary.touchHeap";

    private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);

    /** This faults pages in as a write would, and changes no byte. It came with Linux 5.14. */
    private static final int MADV_POPULATE_WRITE = 23;

    /** Other threads can change no mapping during a call, so each is short. */
    private static final long BYTES_PER_CALL = 2 << 20;

    /** A starting JVM changes mappings all the time, so this waits for the node to be ready, for at most so many polls. */
    private static final int MOST_POLLS = 120;

    private static final Duration POLL = Duration.ofMillis(250);

    record Range(long start, long end) {}

    private HeapPages() {}

    static void touchIfAsked(BooleanSupplier isReady) {
        if (Boolean.getBoolean(TOUCH_PROPERTY)) {
            Thread.ofPlatform().name("heap-pages").daemon().start(() -> {
                for (int polls = 0; polls < MOST_POLLS && !isReady.getAsBoolean(); polls++) {
                    LockSupport.parkNanos(POLL.toNanos());
                }
                if (!touch()) {
                    LOG.info("The heap's memory is taken only when it is first used, which may slow the first burst");
                }
            });
        }
    }

    /** The old generation grows from the bottom. Returns whether all of the heap was reached. */
    private static boolean touch() {
        Optional<Range> heap;
        try {
            heap = heapIn(
                    Files.readAllLines(Path.of("/proc/self/maps")),
                    Runtime.getRuntime().totalMemory());
        } catch (IOException notLinux) {
            return false;
        }
        var madvise = new CFunction("madvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        if (heap.isEmpty() || !madvise.exists()) {
            return false;
        }
        for (long start = heap.get().start; start < heap.get().end; start += BYTES_PER_CALL) {
            long end = Math.min(heap.get().end, start + BYTES_PER_CALL);
            if ((int) madvise.call(start, end - start, MADV_POPULATE_WRITE) != 0) {
                return false;
            }
        }
        return true;
    }

    /** Java does not tell the heap's address. It is the writable mapping of that size which belongs to no file. */
    static Optional<Range> heapIn(List<String> mappings, long heapBytes) {
        return mappings.stream()
                .map(line -> line.strip().split(" +", -1))
                .filter(fields -> fields.length == 5 && fields[1].equals("rw-p"))
                .map(fields -> fields[0].split("-", -1))
                .map(ends -> new Range(Long.parseUnsignedLong(ends[0], 16), Long.parseUnsignedLong(ends[1], 16)))
                .filter(range -> Math.abs(range.end - range.start - heapBytes) <= heapBytes / 16)
                .findFirst();
    }
}
