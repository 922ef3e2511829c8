package granary.protocol.port;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Heavy work goes out as a task, and comes back as an event. Tasks run in parallel and finish in any order, so they touch
 * only what is immutable or theirs alone. The caller bounds how many it has out. A task that throws stops the node.
 */
public interface Workers {
    /** For work that a transfer is waiting for. */
    <T> void run(Supplier<T> task, Consumer<T> done);

    /** For healing, scrubbing and serving learners: it has its own queue, and cannot hold up the other kind. */
    <T> void runInBackground(Supplier<T> task, Consumer<T> done);
}
