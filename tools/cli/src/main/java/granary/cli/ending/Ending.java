package granary.cli.ending;

import granary.backoffice.iso20022.PaymentStatus;
import granary.backoffice.iso20022.StatusReport;
import granary.backoffice.runs.RunTally;
import granary.cli.terminal.ExitCode;
import granary.client.answer.Answer;
import granary.client.trade.DraftOutcome;
import granary.protocol.state.Entry;

/** How a {@link RepeatableCommand} ends. No ending says that no try was sent, and none says "refused" without the ledger's answer. */
public final class Ending {
    public static final Ending DONE = new Ending(ExitCode.DONE);
    public static final Ending UNKNOWN = new Ending(ExitCode.UNKNOWN);

    private static final Ending REFUSED = new Ending(ExitCode.REFUSED);

    private final int exitCode;

    private Ending(int exitCode) {
        this.exitCode = exitCode;
    }

    /** The answer must be about the only transaction by which the request can take effect. */
    public static Ending of(Answer answer) {
        return switch (answer) {
            case Answer.Settled _ -> DONE;
            case Answer.Refused _, Answer.Expired _ -> REFUSED;
            case Answer.Unknown _, Answer.Invalid _ -> UNKNOWN;
        };
    }

    /** Refuses a request that can be met only while its name has not paid. */
    public static Ending tooLateAfter(Answer.Settled payment) {
        return REFUSED;
    }

    /** Does the same, where the payment is proven by one of its entries. */
    public static Ending tooLateAfter(Entry payment) {
        return REFUSED;
    }

    public static Ending of(DraftOutcome draft) {
        return of(draft.isVoid() || draft instanceof DraftOutcome.Ran, !draft.isVoid());
    }

    public static Ending of(RunTally run) {
        return of(run.isFinal(), run.settled() == run.outcomes().size());
    }

    public static Ending of(StatusReport file) {
        return of(file.isFinal(), file.rejection().isEmpty() && file.count(PaymentStatus.Rejected.class) == 0);
    }

    private static Ending of(boolean isFinal, boolean isPaid) {
        if (!isFinal) {
            return UNKNOWN;
        }
        return isPaid ? DONE : REFUSED;
    }

    int exitCode() {
        return exitCode;
    }
}
