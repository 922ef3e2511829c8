package granary.protocol.port;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The port through which a state machine runs heavy work on other threads, and gets each result back as an event. Tasks
 * run in parallel and finish in any order, so they touch only what is immutable or theirs alone. The caller bounds how
 * many it has outstanding. A task that throws stops the node.
 */
public interface Workers {
    /** Runs work that a transfer is waiting for. */
    <T> void run(Supplier<T> task, Consumer<T> done);

    /**
     * Runs work of about a millisecond, which peers cannot repeat at will. It may run on the machine's own thread, because
     * waking a worker and then that thread again would take longer.
     */
    default <T> void runBriefly(Supplier<T> task, Consumer<T> done) {
        run(task, done);
    }

    /**
     * Runs background work, such as repair, scrubbing and serving state sync. It has its own queue, so it cannot delay
     * transfers.
     */
    <T> void runInBackground(Supplier<T> task, Consumer<T> done);

    /** The cores among which work that a transfer is waiting for may be split. */
    default Parallel parallel() {
        return Parallel.SERIAL;
    }

    /** Whether the machine's processors are nearly all in use, so that fewer and larger rounds would finish sooner. It is only a hint. */
    default boolean isCrowded() {
        return false;
    }
}
