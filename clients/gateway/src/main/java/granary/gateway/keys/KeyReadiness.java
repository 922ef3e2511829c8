package granary.gateway.keys;

import granary.client.keys.KeyProgress;
import granary.protocol.keys.KeyLog;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Says whether the gateway has the keys that it needs to pay, and how long reading the rest will take. */
public final class KeyReadiness {
    /** The log of runs only answers questions. */
    public static final List<KeyLog> NEEDED = List.of(KeyLog.REQUESTS, KeyLog.FILES, KeyLog.TOKENS);

    private static final Duration SOON = Duration.ofSeconds(1);

    /** Nobody can tell when an operator will run the upgrade. */
    private static final Duration UNTIL_UPGRADED = Duration.ofSeconds(60);

    private final Function<KeyLog, KeyProgress> progressOf;
    private final LongSupplier clockNanos;

    /** The count of uses that had been read when the cache was first seen to be behind, and when that was. */
    private long firstRead;

    private long firstNanos;
    private boolean behind;

    public KeyReadiness(Function<KeyLog, KeyProgress> progressOf, LongSupplier clockNanos) {
        this.progressOf = progressOf;
        this.clockNanos = clockNanos;
    }

    /** Adds up the logs that are needed. */
    public KeyProgress progress() {
        return NEEDED.stream()
                .map(progressOf)
                .reduce((one, other) -> new KeyProgress(
                        one.ready() && other.ready(),
                        one.awaitsUpgrade() || other.awaitsUpgrade(),
                        one.read() + other.read(),
                        one.size() + other.size()))
                .orElseThrow();
    }

    /** Returns when a retry is worth making, by the rate at which the logs have been read so far. */
    public synchronized Duration retryAfter() {
        KeyProgress now = progress();
        boolean wasBehind = behind && now.read() >= firstRead;
        behind = !now.ready() && now.read() < now.size();
        if (!wasBehind) {
            firstRead = now.read();
            firstNanos = clockNanos.getAsLong();
        }
        if (now.awaitsUpgrade()) {
            return UNTIL_UPGRADED;
        } else if (!behind || now.read() == firstRead) {
            return SOON;
        }
        double secondsEach = (clockNanos.getAsLong() - firstNanos) / 1e9 / (now.read() - firstRead);
        return Duration.ofSeconds(Math.max(1, (long) Math.ceil(secondsEach * (now.size() - now.read()))));
    }

    /** Says why the gateway cannot pay. */
    public static String explain(KeyProgress progress) {
        if (progress.awaitsUpgrade()) {
            return "the member's keys of release 0.2 are not on the ledger yet. Run 'granary upgrade' in its folder";
        }
        return progress.read() < progress.size()
                ? "the member's payment keys are still being read: %,d of %,d"
                        .formatted(progress.read(), progress.size())
                : "no executor has proved the member's payment keys lately";
    }
}
