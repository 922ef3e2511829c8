package granary.gateway.access;

import granary.runtime.SetupException;
import granary.runtime.disk.TimedFiles;
import granary.runtime.monitor.ThrottledLog;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Identifies a caller by the bearer token in its Authorization header. */
public final class Authenticator {
    private static final String SCHEME = "Bearer ";

    private final ThrottledLog log = new ThrottledLog(LoggerFactory.getLogger(Authenticator.class));
    private final TimedFiles files = new TimedFiles();
    private final OperatorToken operator;
    private final TokenStore tokens;
    private final RevokedTokens revocations;
    private final ApiCaller anonymous;

    /**
     * The caller that a header identifies, which is the anonymous one unless the token is valid.
     *
     * @param refusedToken the name of a genuine token that is revoked or expired, or {@code "?"} for any other bad
     *     token
     * @param isUnread whether the token's file could not be read in time, so that nothing is known of the token
     */
    public record Identity(ApiCaller principal, Optional<String> refusedToken, boolean isUnread) {}

    public Authenticator(
            OperatorToken operator, TokenStore tokens, RevokedTokens revocations, Permission withoutToken) {
        this.operator = operator;
        this.tokens = tokens;
        this.revocations = revocations;
        anonymous = ApiCaller.anonymous(withoutToken);
    }

    /** Returns what bounds the reads of files for this gateway's requests. */
    public TimedFiles files() {
        return files;
    }

    /** Judges by the gateway's files, without waiting for the ledger. Most requests must also pass {@link #isUnrevoked}. */
    public Identity identify(@Nullable String authorization, Supplier<Duration> timeLeft) {
        if (authorization == null) {
            return new Identity(anonymous, Optional.empty(), false);
        }
        try {
            return files.within(timeLeft, () -> identify(tokenIn(authorization)));
        } catch (CompletionException e) {
            if (!TimedFiles.isTimeout(e)) {
                throw e;
            }
            return new Identity(anonymous, Optional.empty(), true);
        }
    }

    private Identity identify(String token) {
        String sha256 = TokenStore.sha256(token);
        if (sha256.equals(operator.sha256())) {
            boolean isRetired = TimedFiles.read("operator's token", sha256, () -> tokens.isRetired(sha256));
            return identity(ApiCaller.OPERATOR, !isRetired && !revocations.isKnownRevoked(sha256));
        }
        return recordOf(token)
                .map(found -> identity(
                        new ApiCaller(found.name(), found.grant(), sha256, found.expires()),
                        found.isValidAt(Instant.now()) && !revocations.isKnownRevoked(sha256)))
                .orElseGet(() -> new Identity(anonymous, Optional.of("?"), false));
    }

    /** Whether no gateway of the member has revoked the token. Throws if the ledger does not show that in time. */
    public boolean isUnrevoked(String authorization, Supplier<Duration> timeLeft) {
        return !files.within(
                timeLeft, () -> revocations.isRevoked(TokenStore.sha256(tokenIn(authorization)), timeLeft));
    }

    /** Does the same for a monitor, which must see a halt. The operator must also see a gateway that is cut off. */
    public boolean mayMonitor(String authorization, Supplier<Duration> timeLeft) {
        String sha256 = TokenStore.sha256(tokenIn(authorization));
        return sha256.equals(operator.sha256())
                || !files.within(timeLeft, () -> revocations.isRevokedEvenInAHalt(sha256, timeLeft));
    }

    public boolean isOpenToAll(Permission needed) {
        return anonymous.grant().may(needed);
    }

    private Identity identity(ApiCaller holder, boolean valid) {
        return valid
                ? new Identity(holder, Optional.empty(), false)
                : new Identity(anonymous, Optional.of(holder.name()), false);
    }

    private static String tokenIn(String authorization) {
        return authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? authorization.substring(SCHEME.length()).strip()
                : "";
    }

    private Optional<IssuedToken> recordOf(String token) {
        try {
            return tokens.recordOf(token);
        } catch (SetupException unreadable) {
            log.warn("token", () -> String.valueOf(unreadable.getMessage()));
            return Optional.empty();
        }
    }
}
