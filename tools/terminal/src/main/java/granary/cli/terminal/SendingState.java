package granary.cli.terminal;

/**
 * Whether what a command was asked to send may have been sent, by this try or by an earlier one. Exit code 2 says that
 * it has not, and a script that believes that pays by other means. So every exit code passes through {@link #truthful}.
 */
public final class SendingState {
    private boolean byThisTry;
    private boolean byAnEarlierTry;

    /** Must be called before anything is sent, and cannot be taken back. */
    public void beginSending() {
        byThisTry = true;
    }

    /** Records the command's best knowledge so far. Whatever it has not been able to rule out counts as sent. */
    public void earlierTryMayHaveSent(boolean may) {
        byAnEarlierTry = may;
    }

    public boolean mayHaveSent() {
        return byThisTry || byAnEarlierTry;
    }

    public int truthful(int exitCode) {
        return exitCode == ExitCode.BAD_INPUT && mayHaveSent() ? ExitCode.UNKNOWN : exitCode;
    }
}
