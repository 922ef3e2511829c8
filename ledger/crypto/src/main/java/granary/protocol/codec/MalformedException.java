package granary.protocol.codec;

import java.util.function.Supplier;

/**
 * Thrown for bytes or values that no honest party produces. Whoever reads a peer's input catches this and blames the
 * peer.
 */
public class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public MalformedException(String problem) {
        super(problem);
    }

    /** Reads one field of what a person wrote, so that an error message names that field. */
    public static <T> T naming(String field, Supplier<T> read) {
        try {
            return read.get();
        } catch (MalformedException e) {
            throw new MalformedException("\"" + field + "\" is wrong: " + e.getMessage());
        }
    }

    public static void require(boolean condition, String problem) {
        if (!condition) {
            throw new MalformedException(problem);
        }
    }
}
