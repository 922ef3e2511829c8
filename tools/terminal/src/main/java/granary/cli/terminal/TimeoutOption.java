package granary.cli.terminal;

import granary.runtime.SetupException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The {@code --timeout} option, which says how long a command waits for the ledger. */
public final class TimeoutOption {
    @Option(names = "--timeout", paramLabel = "SECONDS", description = "When to say \"unknown\" (default: 30).")
    private double seconds = 30;

    public static Duration of(double seconds) {
        if (!(seconds > 0 && seconds <= 86_400)) {
            throw new SetupException("--timeout must be above 0 and at most 86400 seconds");
        }
        return Duration.ofMillis((long) Math.ceil(seconds * 1000));
    }

    public Duration duration() {
        return of(seconds);
    }

    public CommandDeadline deadline() {
        return CommandDeadline.after(duration());
    }
}
