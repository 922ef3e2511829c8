package granary.cli.terminal;

import java.time.Duration;

/** One timeout for all the steps of a command. */
public record CommandDeadline(long endNanos) {
    public static CommandDeadline after(Duration timeout) {
        return new CommandDeadline(System.nanoTime() + timeout.toNanos());
    }

    public Duration remaining() {
        return Duration.ofNanos(Math.max(1_000_000, endNanos - System.nanoTime()));
    }
}
