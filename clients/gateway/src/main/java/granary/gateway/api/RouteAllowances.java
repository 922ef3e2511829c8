package granary.gateway.api;

import granary.protocol.transaction.TransactionKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Bounds what each caller of a route can have written to the log of signatures for payments that it never sends. A line
 * is paid for from the caller's allowance, which is made up again now and then. If its payments run it is paid back
 * twice, so a bank that makes its payments is held to no rate, and saves up for the ones that it has to abandon. One
 * payment of each line, drawn in secret, stands for them all. This class is thread-safe.
 */
public final class RouteAllowances {
    /** This is enough for the largest bulk or file of one payer, and half of another. */
    static final long BASIC_BYTES = 960 << 10;

    static final long MAX_SAVED_BYTES = 4 << 20;
    static final Duration PERIOD = Duration.ofMinutes(5);

    private static final class Allowance {
        /** The first words of the hashes of the bodies whose lines may yet be paid back. */
        final Set<Long> awaited = new HashSet<>();

        long bytes;
        long renewedMillis;
    }

    private final InstantSource clock;
    private final SecureRandom random = new SecureRandom();
    private final Map<String, Allowance> allowances = new HashMap<>();

    public RouteAllowances(InstantSource clock) {
        this.clock = clock;
    }

    /**
     * Returns whether the caller may have this line written, and if so charges it.
     *
     * @param runs tells in the end whether a transaction has run since this call
     */
    synchronized boolean tryCharge(
            String caller,
            List<TransactionKey> signed,
            int lineBytes,
            Function<TransactionKey, CompletableFuture<Boolean>> runs) {
        Allowance allowance = allowances.computeIfAbsent(caller, _ -> new Allowance());
        // It is made up all at once. A steady trickle would be wasted by every retry of a file too large for it.
        if (Math.abs(clock.millis() - allowance.renewedMillis) >= PERIOD.toMillis()) {
            allowance.renewedMillis = clock.millis();
            allowance.bytes = Math.max(allowance.bytes, BASIC_BYTES);
        }
        if (allowance.bytes < lineBytes) {
            return false;
        }
        allowance.bytes -= lineBytes;
        // A body that is shown again earns nothing, or one payment could pay for any number of lines.
        List<TransactionKey> fresh = signed.stream()
                .filter(key -> allowance.awaited.add(key.bodyHash().word0()))
                .toList();
        if (!fresh.isEmpty()) {
            long[] words =
                    fresh.stream().mapToLong(key -> key.bodyHash().word0()).toArray();
            long earnedBytes = 2L * lineBytes * fresh.size() / signed.size();
            var _ = runs.apply(fresh.get(random.nextInt(fresh.size())))
                    .thenAccept(ran -> settle(allowance, words, ran ? earnedBytes : 0));
        }
        return true;
    }

    private synchronized void settle(Allowance allowance, long[] words, long earnedBytes) {
        for (long word : words) {
            allowance.awaited.remove(word);
        }
        allowance.bytes = Math.min(MAX_SAVED_BYTES, allowance.bytes + earnedBytes);
    }
}
