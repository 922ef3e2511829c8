package granary.client.journal;

/** Thrown when an idempotency key was already used for another request. Nothing was signed for the new request. */
public final class KeyReusedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    KeyReusedException(String key) {
        super(
                "the key '" + key
                        + "' was first used for another request, which may have paid. Send that one again to find out, before you take another key");
    }
}
