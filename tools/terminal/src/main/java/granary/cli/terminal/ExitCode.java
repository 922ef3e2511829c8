package granary.cli.terminal;

/** The exit codes that all commands share. */
public final class ExitCode {
    public static final int DONE = 0;
    /** The transaction was refused or expired, or a check failed. */
    public static final int REFUSED = 1;
    /** The usage or the input was bad, and no try of the request can have sent anything. */
    public static final int BAD_INPUT = 2;
    /** The outcome is unknown, or there is no quorum. */
    public static final int UNKNOWN = 3;
    /** A service's PIN is wrong. It is not restarted after this, since a few tries would lock the HSM. */
    public static final int KEY_LOCKED = 77;

    private ExitCode() {}
}
