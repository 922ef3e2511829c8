package granary.gateway.access;

import java.time.Duration;
import java.util.function.Supplier;

/** Tells whether a token, named by its hash, has been revoked at any of the member's gateways. */
public interface RevokedTokens {
    /** Answers from what is known, however old that is. It never waits or fails. */
    boolean isKnownRevoked(String sha256);

    /** Answers from recent knowledge, and throws if there is none in time. */
    boolean isRevoked(String sha256, Supplier<Duration> timeLeft);

    /** Does the same, but also answers from old knowledge if the ledger has saved nothing since. */
    boolean isRevokedEvenInAHalt(String sha256, Supplier<Duration> timeLeft);
}
