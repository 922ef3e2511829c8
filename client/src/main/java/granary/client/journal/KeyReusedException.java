package granary.client.journal;

/** The key is on file with another request. Nothing was signed for this one. */
public final class KeyReusedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    KeyReusedException(String key) {
        super("the key '" + key + "' was first used for another request");
    }
}
