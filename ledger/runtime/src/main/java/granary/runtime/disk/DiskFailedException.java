package granary.runtime.disk;

/**
 * Thrown when the disk is full, refuses a read or a write, or has been closed. What it has confirmed is still on it.
 */
public final class DiskFailedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DiskFailedException(String problem) {
        super(problem);
    }

    public DiskFailedException(String problem, Throwable cause) {
        super(problem, cause);
    }
}
