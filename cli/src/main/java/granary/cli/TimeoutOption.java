package granary.cli;

import java.time.Duration;
import picocli.CommandLine.Option;

/** How long a command waits for the ledger. */
final class TimeoutOption {
    @Option(names = "--timeout", paramLabel = "SECONDS", description = "When to say \"unknown\" (default: 30).")
    private double seconds = 30;

    Duration duration() {
        return Visit.timeout(seconds);
    }

    Deadline deadline() {
        return Deadline.after(duration());
    }
}
