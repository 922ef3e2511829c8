package granary.protocol.port;

/**
 * Thrown when the store finds a failed checksum, or that a file or a synced write is gone. Its host then sets the data
 * aside, so only a store may throw this, and machines must not catch it. What a machine cannot read is an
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
