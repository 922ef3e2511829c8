package granary.gateway.access;

import java.time.Instant;
import java.util.Optional;

/**
 * The caller of an HTTP request, named after its token. All who show no valid token count as one anonymous caller.
 *
 * @param sha256 the hash of an issued token, and otherwise empty
 */
public record ApiCaller(String name, TokenGrant grant, String sha256, Optional<Instant> expires) {
    static final String ANONYMOUS = "anonymous";

    /** The holder of the token that the gateway makes for itself. */
    static final ApiCaller OPERATOR = new ApiCaller("operator", TokenGrant.unlimited(Permission.SIGN));

    public ApiCaller(String name, TokenGrant grant) {
        this(name, grant, "", Optional.empty());
    }

    public static ApiCaller anonymous(Permission right) {
        return new ApiCaller(ANONYMOUS, TokenGrant.unlimited(right));
    }

    public boolean isAnonymous() {
        return name.equals(ANONYMOUS);
    }
}
