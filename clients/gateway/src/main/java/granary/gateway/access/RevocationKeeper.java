package granary.gateway.access;

import granary.client.keys.PaymentKeys;
import granary.client.trade.TradeException;
import granary.protocol.crypto.SignerUnavailableException;
import granary.runtime.disk.TimedFiles;
import granary.runtime.monitor.ThrottledLog;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a gateway's token files and the ledger's revocations alike. It writes a note for what was revoked here while the
 * ledger was away, and marks in the files what was revoked elsewhere, so that their list is true.
 */
public final class RevocationKeeper {
    private static final Logger LOG = LoggerFactory.getLogger(RevocationKeeper.class);
    private static final Duration PERIOD = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final ThrottledLog failures = new ThrottledLog(LOG);
    private final TokenStore tokens;
    private final OperatorToken operator;
    private final Revocations revocations;
    private final TimedFiles files;

    public RevocationKeeper(TokenStore tokens, OperatorToken operator, Revocations revocations, TimedFiles files) {
        this.files = files;
        this.tokens = tokens;
        this.operator = operator;
        this.revocations = revocations;
    }

    /** Runs until the thread is interrupted. It writes files, so that must be a real thread. */
    public void run() throws InterruptedException {
        while (true) {
            attempt(() -> read(".", tokens::retired).forEach(sha256 -> {
                var _ = revocations.revoke(sha256, PaymentKeys.within(PATIENCE));
                if (revocations.isKnownRevoked(sha256)) {
                    tokens.forgetRetired(sha256);
                }
            }));
            attempt(this::checkOperator);
            attempt(() -> read("", tokens::names)
                    .forEach(name ->
                            attempt(() -> read(name, () -> tokens.find(name)).ifPresent(this::check))));
            Thread.sleep(PERIOD);
        }
    }

    /** This is how the gateway learns that the volume hangs, even when no request comes. */
    private <T> T read(String name, Supplier<T> work) {
        return files.within(() -> PATIENCE, () -> TimedFiles.read("list of tokens", name, work));
    }

    private void checkOperator() {
        if (revocations.isKnownRevoked(operator.sha256())) {
            operator.replace();
            LOG.warn("the operator's token in {} had been given up. It is replaced, so read that file again", operator);
        }
    }

    private void check(IssuedToken token) {
        boolean noted = revocations.isKnownRevoked(token.sha256());
        if (noted && token.revoked().isEmpty()) {
            tokens.revoke(token.name());
        } else if (!noted && token.revoked().isPresent()) {
            var _ = revocations.revoke(token.sha256(), PaymentKeys.within(PATIENCE));
        }
    }

    private void attempt(Runnable step) {
        try {
            step.run();
        } catch (TradeException | SignerUnavailableException _) {
            // The next round tries again.
        } catch (RuntimeException e) {
            failures.warn("tokens", () -> String.valueOf(e.getMessage()));
        }
    }
}
