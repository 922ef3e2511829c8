package granary.gateway.access;

/** Thrown when a caller asks for more than its token grants. */
public final class NotGrantedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public NotGrantedException(String why) {
        super(why, null, false, false);
    }
}
