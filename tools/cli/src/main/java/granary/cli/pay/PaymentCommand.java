package granary.cli.pay;

import granary.cli.ending.NamedRequest;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.TimeoutOption;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.ToIntBiFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code payment} commands ask what became of a payment key, or cancel it. Neither ever pays. */
@Command(
        name = "payment",
        description = "Ask what became of a key, a run or a bank file, or cancel what is unpaid. Neither pays.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {PaymentCommand.Status.class, PaymentCommand.Cancel.class},
        footer = {
            "",
            "Examples:",
            "  granary payment status --run payroll-2027-03",
            "  granary payment cancel --run payroll-2027-03"
        })
public final class PaymentCommand extends BaseCommand {
    /** Exactly one of these is given. */
    static final class Choice {
        @Option(names = "--run", paramLabel = "NAME", description = "A run of 'pay'.")
        @Nullable
        String run;

        @Option(names = "--key", paramLabel = "KEY", description = "An Idempotency-Key of the member's gateways.")
        @Nullable
        String key;

        @Option(names = "--message", paramLabel = "ID", description = "The MsgId of a bank file.")
        @Nullable
        String message;

        @ArgGroup(exclusive = false)
        @Nullable
        EndToEndSubject payment;

        PaymentSubject subject() {
            if (key != null) {
                return new RequestSubject(key);
            } else if (message != null) {
                return new MessageSubject(message);
            } else if (payment != null) {
                return payment;
            }
            return new RunSubject(Objects.requireNonNull(run));
        }
    }

    @Command(name = "status", description = "Say what has been paid. The exit code is 1 if it is unused.")
    static final class Status extends BaseCommand implements NamedRequest, Callable<Integer> {
        @ArgGroup(multiplicity = "1")
        Choice choice = new Choice();

        @Mixin
        TimeoutOption timeout;

        @Override
        public boolean neverSends() {
            return true;
        }

        @Override
        public Integer call() {
            return ask(common, choice, timeout, PaymentSubject::status);
        }
    }

    @Command(
            name = "cancel",
            description = "Make sure that what is unpaid is never paid. The exit code is 1 if that is too late.")
    static final class Cancel extends BaseCommand implements NamedRequest, Callable<Integer> {
        @ArgGroup(multiplicity = "1")
        Choice choice = new Choice();

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            return ask(common, choice, timeout, PaymentSubject::cancel);
        }
    }

    private static int ask(
            CommonOptions common,
            Choice choice,
            TimeoutOption timeout,
            ToIntBiFunction<PaymentSubject, PaymentSubject.Context> question) {
        PaymentSubject subject = choice.subject();
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, ledger.defaultMember())) {
            return question.applyAsInt(
                    subject, new PaymentSubject.Context(common, ledger, session, timeout.duration()));
        }
    }
}
