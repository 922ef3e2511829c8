package granary.protocol.port;

import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import java.util.function.Function;
import java.util.function.Supplier;

/** A read found bytes that were not the ones written. Machines let it pass, or throw it; see {@link Disk}. */
public final class DiskDamagedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DiskDamagedException(String problem) {
        super(problem);
    }

    public DiskDamagedException(String problem, Throwable cause) {
        super(problem, cause);
    }

    /** Decodes what the node wrote itself, so that bytes which make no sense count as damage. */
    public static <T> T decodeStored(byte[] stored, Function<Reader, T> read) {
        return unlessMalformed("a stored record is unreadable", () -> Reader.decode(stored, read));
    }

    /** The same, for a step that puts many stored records together. */
    public static <T> T unlessMalformed(String problem, Supplier<T> step) {
        try {
            return step.get();
        } catch (MalformedException e) {
            throw new DiskDamagedException(problem, e);
        }
    }
}
