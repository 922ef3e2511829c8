package granary.gateway.access;

import granary.client.keys.KeyAnswer;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.PaymentKeys;
import granary.client.keys.PaymentSecret;
import granary.client.trade.TradeException;
import granary.protocol.keys.PaymentKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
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

    private static final Duration PAUSE = Duration.ofMillis(50);

    private final PaymentKeys log;
    private final PaymentSecret secret;
    private volatile @Nullable KeyView last;

    public Revocations(PaymentKeys log, PaymentSecret secret) {
        this.log = log;
        this.secret = secret;
    }

    /** Writes the note unless it is there, and returns its ledger time. Throws if the ledger does not answer. */
    public long revoke(String sha256, Supplier<Duration> timeLeft) {
        KeyAnswer answer = log.write(List.of(KeyedNote.cancelling(keyOf(sha256))), timeLeft)
                .getFirst();
        if (answer instanceof KeyAnswer.Used used) {
            return used.use().timeMillis();
        }
        throw new TradeException(TradeException.Reason.UNANSWERED, "the ledger saved no revocation in time");
    }

    @Override
    public boolean isKnownRevoked(String sha256) {
        try {
            return Optional.ofNullable(newest())
                    .flatMap(view -> view.find(keyOf(sha256)))
                    .isPresent();
        } catch (TradeException _) {
            return false;
        }
    }

    @Override
    public boolean isRevoked(String sha256, Supplier<Duration> timeLeft) {
        KeyView view = newest();
        if (view == null) {
            view = log.view(timeLeft);
        }
        Supplier<Duration> patience = PaymentKeys.within(PATIENCE);
        while (!isRecent(view) && patience.get().isPositive() && timeLeft.get().isPositive()) {
            LockSupport.parkNanos(PAUSE.toNanos());
            view = nextOr(view, timeLeft);
        }
        if (!isRecent(view)) {
            throw new TradeException(TradeException.Reason.UNANSWERED, explainAge(view));
        }
        return view.find(keyOf(sha256)).isPresent();
    }

    /** Says why no token is served at present, if the log has been read and is too old for that. It never waits. */
    public Optional<String> obstacle() {
        return Optional.ofNullable(newest()).filter(view -> !isRecent(view)).map(Revocations::explainAge);
    }

    private static String explainAge(KeyView view) {
        return ("the ledger's time is %+d s from the gateway's clock, so it cannot tell whether a token has been"
                        + " revoked. The ledger has halted, or that clock is wrong")
                .formatted((view.timeMillis() - System.currentTimeMillis()) / 1000);
    }

    private KeyView nextOr(KeyView old, Supplier<Duration> timeLeft) {
        try {
            return log.view(timeLeft);
        } catch (TradeException _) {
            return old;
        }
    }

    private @Nullable KeyView newest() {
        log.latest().ifPresent(view -> last = view);
        return last;
    }

    private PaymentKey keyOf(String sha256) {
        return secret.key("revoked token", sha256);
    }

    private static boolean isRecent(KeyView view) {
        return Math.abs(System.currentTimeMillis() - view.timeMillis()) < MAX_AGE.toMillis();
    }
}
