package granary.runtime;

import granary.runtime.monitor.StandardError;
import java.time.Duration;
import org.slf4j.LoggerFactory;

/** Stops a server in order, unless a disk that hangs prevents it. Ending without order loses nothing, just as a kill does. */
public final class BoundedStop {
    /** The systemd units kill a process after 30 s. */
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private BoundedStop() {}

    /** The process must end once this returns. */
    public static void run(Runnable stop) {
        run(stop, PATIENCE);
    }

    static void run(Runnable stop, Duration patience) {
        try {
            if (!Thread.ofPlatform().daemon().name("stop").start(stop).join(patience)) {
                LoggerFactory.getLogger(BoundedStop.class)
                        .warn(
                                "it has not stopped in {} s, and ends as if killed. Check its disk",
                                patience.toSeconds());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        StandardError.awaitLastLines();
    }
}
