package granary.cli.pay;

import granary.backoffice.runs.PaymentRuns;
import granary.backoffice.runs.RunStatus;
import granary.cli.terminal.ExitCode;
import granary.protocol.keys.KeyLog;

/** A run of {@code pay}, by its name. */
record RunSubject(String name) implements PaymentSubject {
    RunSubject {
        var _ = PaymentRuns.requireName(name);
    }

    @Override
    public int status(Context context) {
        RunStatus status = print(runs(context).status(name), context);
        return status.state() == RunStatus.State.UNUSED ? ExitCode.REFUSED : ExitCode.DONE;
    }

    @Override
    public int cancel(Context context) {
        RunStatus status = print(runs(context).cancel(name), context);
        return status.hadFinished() ? ExitCode.REFUSED : ExitCode.DONE;
    }

    private static PaymentRuns runs(Context context) {
        return new PaymentRuns(context.keys(KeyLog.RUNS), context.timeout());
    }

    private static RunStatus print(RunStatus status, Context context) {
        context.session().rememberOrWarn(status.height(), context.common()::progress);
        String words = "The run %s is %s, as of height %d.".formatted(status.run(), status.state(), status.height());
        context.common().print(status.fields(), words + rowsInWords(status));
        return status;
    }

    private static String rowsInWords(RunStatus status) {
        if (status.state() == RunStatus.State.IMPORTED) {
            return "%nRelease 0.2 had %,d of its rows settled and %,d refused. 'pay --check' says whether its file has more."
                    .formatted(status.settled(), status.refused());
        }
        return status.rows() == 0
                ? ""
                : "%nOf its %,d rows, %,d are settled, %,d refused and %,d cancelled, and %,d may still be paid."
                        .formatted(
                                status.rows(), status.settled(), status.refused(), status.cancelled(), status.open());
    }
}
