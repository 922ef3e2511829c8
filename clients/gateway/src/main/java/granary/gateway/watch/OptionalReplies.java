package granary.gateway.watch;

import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waits for a node's reply, and treats a timeout and an invalid reply alike, as no reply. */
final class OptionalReplies {
    private OptionalReplies() {}

    /** The future must time out by itself. */
    static <T> Optional<T> await(Future<T> asked) throws InterruptedException {
        try {
            return Optional.of(asked.get());
        } catch (ExecutionException _) {
            return Optional.empty();
        }
    }
}
