package granary.cli.pay;

import granary.backoffice.files.EndToEndState;
import granary.backoffice.files.KeyState;
import granary.cli.terminal.ExitCode;
import picocli.CommandLine.Option;

/** A payment of any bank file, by its debtor and its end-to-end id. */
final class EndToEndSubject implements PaymentSubject {
    @Option(names = "--end-to-end", paramLabel = "ID", required = true, description = "A bank payment's EndToEndId.")
    String endToEndId = "";

    @Option(names = "--debtor", paramLabel = "ACCOUNT", required = true, description = "That payment's debtor.")
    long debtor;

    @Override
    public int status(Context context) {
        EndToEndState found = MessageSubject.enquiry(context).payment(debtor, endToEndId);
        print(found, context);
        return found.state() == KeyState.UNUSED ? ExitCode.REFUSED : ExitCode.DONE;
    }

    @Override
    public int cancel(Context context) {
        EndToEndState found = MessageSubject.enquiry(context).cancelPayment(debtor, endToEndId);
        print(found, context);
        return found.state() == KeyState.CANCELLED ? ExitCode.DONE : ExitCode.REFUSED;
    }

    private void print(EndToEndState found, Context context) {
        context.session().rememberOrWarn(found.height(), context.common()::progress);
        String fate = found.payment()
                .map(paid -> "was paid from account %d, as transaction %s"
                        .formatted(paid.key().origin(), paid.key().id()))
                .orElse("is %s, as of height %d".formatted(found.state(), found.height()));
        context.common()
                .print(found.toJson(), "The EndToEndId %s of account %d %s.".formatted(endToEndId, debtor, fate));
    }
}
