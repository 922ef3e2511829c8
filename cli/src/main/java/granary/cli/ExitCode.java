package granary.cli;

/** What every command's exit code means. */
final class ExitCode {
    static final int DONE = 0;
    /** Refused or expired, or a check failed. */
    static final int REFUSED = 1;
    /** Bad usage or input. */
    static final int BAD_INPUT = 2;
    /** The outcome is unknown, or there is no quorum. */
    static final int UNKNOWN = 3;

    private ExitCode() {}
}
