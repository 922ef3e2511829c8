package granary.runtime.disk;

import granary.protocol.port.DiskDamagedException;
import granary.protocol.port.UnreadableDataException;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Classifies RocksDB's errors as failure, damage, and data that this release cannot read. An error counts as damage only
 * if that is certain, since damaged data is never used again, and RocksDB also reports a newer format as corruption.
 * Whether writes are missing does not depend on these errors; the {@link OpeningCheck} counts them.
 */
final class RocksErrors {
    /** How RocksDB words what no format can explain: a failed checksum, and a file of the wrong length or kind. */
    private static final Pattern DAMAGE = Pattern.compile(
            "checksum mismatch|CRC mismatch|file size mismatch|truncated block read|Failed to read data from blob file"
                    + "|blob log footer: Magic number mismatch",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern OTHER_FORMAT = Pattern.compile("unsupported format_version");

    /**
     * RocksDB wraps some failures of the system in errors of other kinds. It blames direct I/O, which no store uses, for a
     * file that opens only at the second try.
     */
    private static final Pattern FAILURE = Pattern.compile("IO error: |Direct I/O is not supported");

    private RocksErrors() {}

    /**
     * @param ownWriting whether this version of RocksDB is known to have written what it now fails to read. Then a
     *     corruption is damage, however it is worded, unless a file declares another format
     */
    static RuntimeException diagnose(RocksDBException e, boolean ownWriting) {
        String problem = String.valueOf(e.getMessage());
        Status status = e.getStatus();
        if (problem.contains("No such file or directory")) {
            return new DiskDamagedException(problem, e);
        }
        if (FAILURE.matcher(problem).find()) {
            return new DiskFailedException(problem, e);
        }
        boolean damage = ownWriting
                ? !OTHER_FORMAT.matcher(problem).find()
                : DAMAGE.matcher(problem).find();
        return switch (status == null ? Status.Code.Undefined : status.getCode()) {
            case Corruption -> damage ? new DiskDamagedException(problem, e) : new UnreadableDataException(problem, e);
            case NotSupported, InvalidArgument -> new UnreadableDataException(problem, e);
            default -> new DiskFailedException(problem, e);
        };
    }
}
