package granary.gateway.access;

import granary.runtime.SetupException;
import granary.runtime.monitor.ThrottledLog;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Identifies a caller by the bearer token in its Authorization header. */
public final class Authenticator {
    private static final String SCHEME = "Bearer ";

    private final ThrottledLog log = new ThrottledLog(LoggerFactory.getLogger(Authenticator.class));
    private final String operatorSha256;
    private final TokenStore tokens;
    private final ApiCaller anonymous;

    /**
     * The caller that a header identifies, which is the anonymous one unless the token is valid.
     *
     * @param refusedToken the name of a genuine token that is revoked or expired, or {@code "?"} for any other bad
     *     token
     */
    public record Identity(ApiCaller principal, Optional<String> refusedToken) {}

    public Authenticator(byte[] operatorSecret, TokenStore tokens, Permission withoutToken) {
        operatorSha256 = TokenStore.operatorSha256(operatorSecret);
        this.tokens = tokens;
        anonymous = ApiCaller.anonymous(withoutToken);
    }

    public Identity identify(@Nullable String authorization) {
        if (authorization == null) {
            return new Identity(anonymous, Optional.empty());
        }
        String token = authorization.regionMatches(true, 0, SCHEME, 0, SCHEME.length())
                ? authorization.substring(SCHEME.length()).strip()
                : "";
        if (TokenStore.sha256(token).equals(operatorSha256)) {
            return new Identity(ApiCaller.OPERATOR, Optional.empty());
        }
        Optional<IssuedToken> issued = recordOf(token);
        return issued.filter(found -> found.isValidAt(Instant.now()))
                .map(found -> new Identity(new ApiCaller(found.name(), found.grant()), Optional.empty()))
                .orElseGet(() -> new Identity(
                        anonymous, Optional.of(issued.map(IssuedToken::name).orElse("?"))));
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
