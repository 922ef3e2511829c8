package granary.testbed.fuzz;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Something that reads untrusted bytes.
 *
 * @param seeds inputs that are good, for mutations to start from
 * @param check throws if a property is broken
 * @param tries how many mutations the regression test makes
 */
record Target(Supplier<List<byte[]>> seeds, Consumer<byte[]> check, int tries) {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final long FREE_BYTES = 2 << 20;
    private static final long BYTES_PER_INPUT_BYTE = 2048;

    /** A decoder may throw the one exception that it documents, and allocate only in proportion to its input. */
    static Target decoder(
            Supplier<List<byte[]>> seeds, Class<? extends RuntimeException> refusal, Consumer<byte[]> decode) {
        return new Target(
                seeds,
                input -> {
                    long limit = FREE_BYTES + BYTES_PER_INPUT_BYTE * input.length;
                    // The first call down any path also loads classes.
                    if (allocatedBy(decode, refusal, input) > limit && allocatedBy(decode, refusal, input) > limit) {
                        throw new AssertionError(input.length + " bytes made it allocate more than " + limit);
                    }
                },
                2000);
    }

    private static long allocatedBy(Consumer<byte[]> decode, Class<? extends RuntimeException> refusal, byte[] input) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        try {
            decode.accept(input);
        } catch (RuntimeException e) {
            if (!refusal.isInstance(e)) {
                throw e;
            }
        }
        return THREADS.getCurrentThreadAllocatedBytes() - before;
    }
}
