package granary.gateway.access;

/** Whoever made a request, by the name of its token. All who show no valid token are one principal. */
public record Principal(String name, Grant grant) {
    static final String ANONYMOUS = "anonymous";

    /** The holder of the token that the gateway makes for itself. */
    static final Principal OPERATOR = new Principal("operator", Grant.unlimited(Right.SIGN));

    public static Principal anonymous(Right right) {
        return new Principal(ANONYMOUS, Grant.unlimited(right));
    }

    public boolean isAnonymous() {
        return name.equals(ANONYMOUS);
    }
}
