package granary.protocol.codec;

/** Bytes or values that no honest party produces. Whoever reads a peer's input catches this and blames the peer. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public MalformedException(String problem) {
        // No stack trace: a peer can cause these as fast as it can send.
        super(problem, null, false, false);
    }

    public static void require(boolean condition, String problem) {
        if (!condition) {
            throw new MalformedException(problem);
        }
    }
}
