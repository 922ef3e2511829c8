package granary.gateway.access;

/** The caller of an HTTP request, named after its token. All who show no valid token count as one anonymous caller. */
public record ApiCaller(String name, TokenGrant grant) {
    static final String ANONYMOUS = "anonymous";

    /** The holder of the token that the gateway makes for itself. */
    static final ApiCaller OPERATOR = new ApiCaller("operator", TokenGrant.unlimited(Permission.SIGN));

    public static ApiCaller anonymous(Permission right) {
        return new ApiCaller(ANONYMOUS, TokenGrant.unlimited(right));
    }

    public boolean isAnonymous() {
        return name.equals(ANONYMOUS);
    }
}
