package granary.runtime;

/** Something that the operator must put right: a file, a folder, a port or an option. The message says what, in full. */
public final class SetupException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public SetupException(String problem) {
        super(problem);
    }

    public SetupException(String problem, Throwable cause) {
        super(problem, cause);
    }
}
