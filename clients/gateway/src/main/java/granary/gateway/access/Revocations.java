package granary.gateway.access;

import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
import granary.client.trade.TradeException;
import granary.protocol.keys.PaymentKey;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The revoked tokens, as notes in the member's log of tokens. No restore can undo one, and every gateway learns of it.
 * Tokens are named by their hashes. This class is thread-safe.
 */
public final class Revocations implements RevokedTokens {
    /**
     * A gateway serves tokens only while its view of the log is dated within this of its clock. A view may be 30 s old
     * on arrival and is used for 10 s, so links that are fast enough for a payment are fast enough for its token.
     */
    public static final Duration MAX_AGE = Duration.ofSeconds(40);

    /** The first views after a halt are still old. Under a wrong clock all are, and the caller should soon hear that. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** A view is noticed a little after it came, and must have lapsed {@link #MAX_AGE} after that. */
    private static final Duration MAX_USE = MAX_AGE.minusSeconds(2);

    /** Prometheus gives up after 10 s. */
    private static final Duration SCRAPE_PATIENCE = Duration.ofSeconds(5);

    private static final Duration PAUSE = Duration.ofMillis(50);

    private final PaymentKeys log;
    private final PaymentSecret secret;
    /** The latest view, and when one of its block was first seen, by the steady clock. A request asks about its token three times, so the view's answers are kept. */
    private record Seen(KeyView view, long sinceNanos, Map<String, Boolean> revoked) {
        Seen(KeyView view, long sinceNanos) {
            this(view, sinceNanos, new ConcurrentHashMap<>());
        }
    }

    private final AtomicReference<@Nullable Seen> last = new AtomicReference<>();

    public Revocations(PaymentKeys log, PaymentSecret secret) {
        this.log = log;
        this.secret = secret;
    }

    /**
     * Writes the note unless it is there, and returns for how long a gateway that has missed it may still serve the token.
     * Throws if the ledger does not answer.
     */
    public Duration revoke(String sha256, Supplier<Duration> timeLeft) {
        KeyAnswer answer = log.write(List.of(KeyedNote.cancelling(keyOf(sha256))), timeLeft)
                .getFirst();
        if (answer instanceof KeyAnswer.Used used) {
            long ageMillis = log.latest()
                    .map(view -> view.timeMillis() - used.use().timeMillis())
                    .orElse(0L);
            return MAX_AGE.minusMillis(used.own().isPresent() ? 0 : Math.clamp(ageMillis, 0, MAX_AGE.toMillis()));
        }
        throw new TradeException(TradeException.Reason.UNANSWERED, "the ledger saved no revocation in time");
    }

    @Override
    public boolean isKnownRevoked(String sha256) {
        try {
            Seen seen = newest();
            return seen != null && isRevokedIn(seen, sha256);
        } catch (TradeException _) {
            return false;
        }
    }

    @Override
    public boolean isRevoked(String sha256, Supplier<Duration> timeLeft) {
        if (newest() == null) {
            var _ = remember(log.view(timeLeft));
        }
        Supplier<Duration> patience = PaymentKeys.within(Collections.min(List.of(PATIENCE, timeLeft.get())));
        while (obstacle().isPresent() && patience.get().isPositive()) {
            LockSupport.parkNanos(PAUSE.toNanos());
            awaitNext(patience);
        }
        Seen seen = Objects.requireNonNull(newest());
        if (!isRecent(seen)) {
            throw new TradeException(TradeException.Reason.UNANSWERED, explainAge(seen));
        }
        return isRevokedIn(seen, sha256);
    }

    @Override
    public boolean isRevokedEvenInAHalt(String sha256, Supplier<Duration> timeLeft) {
        Seen seen = newest();
        return (seen != null && !isRecent(seen) && isPresent(seen.view()))
                ? isRevokedIn(seen, sha256)
                : isRevoked(sha256, PaymentKeys.within(Collections.min(List.of(SCRAPE_PATIENCE, timeLeft.get()))));
    }

    /** Says why no token is served at present, if the log has been read and is too old for that. It never waits. */
    public Optional<String> obstacle() {
        return Optional.ofNullable(newest()).filter(seen -> !isRecent(seen)).map(Revocations::explainAge);
    }

    private static String explainAge(Seen seen) {
        return ("the ledger's time is %+d s from the gateway's clock, so it cannot tell whether a token has been"
                        + " revoked. The ledger has halted, or that clock is wrong")
                .formatted((seen.view().timeMillis() - System.currentTimeMillis()) / 1000);
    }

    private void awaitNext(Supplier<Duration> timeLeft) {
        try {
            var _ = remember(log.view(timeLeft));
        } catch (TradeException _) {
            // The age of the last view says more.
        }
    }

    /** Whether the executors have saved nothing since the view. */
    private boolean isPresent(KeyView view) {
        try {
            return log.barrier(PaymentKeys.within(PATIENCE)) <= view.height();
        } catch (TradeException _) {
            return false;
        }
    }

    private @Nullable Seen newest() {
        return log.latest().map(this::remember).orElse(last.get());
    }

    private boolean isRevokedIn(Seen seen, String sha256) {
        return seen.revoked()
                .computeIfAbsent(sha256, _ -> seen.view().find(keyOf(sha256)).isPresent());
    }

    private Seen remember(KeyView view) {
        Seen known = last.get();
        if (known != null && known.view().equals(view)) {
            return known;
        }
        return Objects.requireNonNull(last.updateAndGet(seen -> seen == null || view.isAfter(seen.view())
                ? new Seen(view, System.nanoTime())
                : seen.view().isAfter(view) ? seen : new Seen(view, seen.sinceNanos())));
    }

    private PaymentKey keyOf(String sha256) {
        return secret.key("revoked token", sha256);
    }

    /** The steady clock ends the view of a gateway that is cut off, however slow its wall clock is. */
    private static boolean isRecent(Seen seen) {
        return Math.abs(System.currentTimeMillis() - seen.view().timeMillis()) < MAX_AGE.toMillis()
                && System.nanoTime() - seen.sinceNanos() < MAX_USE.toNanos();
    }
}
