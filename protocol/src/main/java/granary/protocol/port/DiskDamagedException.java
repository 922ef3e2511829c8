package granary.protocol.port;

import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import java.util.function.Function;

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
        try {
            return Reader.decode(stored, read);
        } catch (MalformedException e) {
            throw new DiskDamagedException("a stored record is unreadable", e);
        }
    }
}
