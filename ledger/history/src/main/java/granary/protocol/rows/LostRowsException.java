package granary.protocol.rows;

import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.ImmutableFiles;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Thrown by a read of closed history that meets damage. The repair has been asked for, so the reader catches this, and
 * refuses or tries again later.
 */
public sealed class LostRowsException extends RuntimeException permits PrunedRowsException {
    private static final long serialVersionUID = 1L;

    public LostRowsException(ImmutableFiles.Name file) {
        this(file, null);
    }

    LostRowsException(ImmutableFiles.Name file, @Nullable DiskDamagedException inDatabase) {
        super("rows of " + file + " are damaged or missing", inDatabase);
    }

    /** Returns nothing if the read meets lost rows. */
    public static <T> Optional<T> unlessLost(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (LostRowsException e) {
            return Optional.empty();
        }
    }

    /** Reads rows that stay in the database because the node cannot do without them. The host hears of damage to those. */
    public static <T> T indispensable(Supplier<T> read) {
        try {
            return read.get();
        } catch (LostRowsException e) {
            throw e.getCause() instanceof DiskDamagedException inDatabase ? inDatabase : e;
        }
    }
}
