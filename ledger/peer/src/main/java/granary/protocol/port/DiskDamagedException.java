package granary.protocol.port;

/**
 * Thrown when the store finds a failed checksum, or that a file or a synced write is gone. Its host then sets the data
 * aside, so only a store may throw this, and a machine catches it only for closed history that it can fetch again. What a machine cannot read is an
 * {@link UnreadableDataException}.
 */
public final class DiskDamagedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DiskDamagedException(String problem) {
        super(problem);
    }

    public DiskDamagedException(String problem, Throwable cause) {
        super(problem, cause);
    }
}
