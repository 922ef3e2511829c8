package granary.protocol.port;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.MalformedException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Thrown when stored data failed no checksum, and yet this code cannot decode or verify it. The fault may be the
 * code's, and then every node that runs this release meets it. So the host stops the node and keeps the data; see
 * {@link Disk}.
 */
public final class UnreadableDataException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public UnreadableDataException(String problem) {
        super(problem);
    }

    public UnreadableDataException(String problem, Throwable cause) {
        super(problem, cause);
    }

    /** Decodes what the node wrote itself. */
    public static <T> T decodeStored(byte[] stored, Function<LayoutReader, T> read) {
        return unlessMalformed("a stored record cannot be decoded", () -> LayoutReader.decode(stored, read));
    }

    /** Runs a step that combines many stored records, and treats a malformed result as unreadable data. */
    public static <T> T unlessMalformed(String problem, Supplier<T> step) {
        try {
            return step.get();
        } catch (MalformedException e) {
            throw new UnreadableDataException(problem + " (" + e.getMessage() + ")", e);
        }
    }
}
