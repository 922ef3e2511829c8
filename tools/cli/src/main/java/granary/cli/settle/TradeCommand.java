package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.RepeatableCommand;
import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.cli.terminal.UserFiles;
import granary.client.answer.Answer;
import granary.client.interbank.Netting;
import granary.client.trade.Draft;
import granary.client.trade.DraftOutcome;
import granary.client.trade.DraftSettler;
import granary.client.trade.DraftSummary;
import granary.client.trade.OperationJson;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.state.Entry;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import granary.runtime.SetupException;
import java.io.Console;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code trade} commands draft, show, sign, submit and renew an atomic transaction that several parties sign. */
@Command(
        name = "trade",
        description = "Several operations, signed by several parties, that settle together or not at all.",
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "",
            "One party drafts, each signs on its own machine and passes the file on, and any submits:",
            "  granary trade draft terms.json --out trade.json --until +8h",
            "  granary trade sign trade.json --genesis genesis.json --key farmer.key",
            "  granary trade submit trade.json --receipt receipt.json"
        },
        subcommands = {
            TradeCommand.Write.class,
            TradeCommand.Show.class,
            TradeCommand.Sign.class,
            TradeCommand.Submit.class,
            TradeOutcomeCommands.Status.class,
            TradeOutcomeCommands.Cancel.class,
            TradeCommand.Renew.class
        })
public final class TradeCommand extends BaseCommand {

    @Command(
            name = "draft",
            description =
                    "Check a list of operations against the ledger, and write the file that the parties will sign.",
            footer = {
                "",
                "TERMS is a JSON list. docs/commands.md has every type of operation.",
                "  [{\"type\": \"transfer\", \"from\": 10035, \"to\": 10036,",
                "    \"amount\": \"5000\", \"asset\": \"HRW2-27@0\"},",
                "   {\"type\": \"transfer\", \"from\": 10081, \"to\": 10080,",
                "    \"amount\": \"31250.00\", \"asset\": \"USD@40\"}]"
            })
    static final class Write extends BaseCommand implements Callable<Integer> {

        @Parameters(paramLabel = "TERMS", description = "The file with the operations.")
        Path terms;

        @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where the draft goes.")
        Path out;

        @Mixin
        DraftOptions drafting;

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                ProofBundle proofBundle = session.proofBundle(timeout.deadline());
                List<Operation> operations = OperationJson.readForDraft(UserFiles.read(terms), proofBundle);
                TransactionId id = drafting.newId(ledger.genesis(), DraftOptions.nowMillis(proofBundle));
                Draft draft =
                        drafting.draft(id, operations, proofBundle, ledger.wallet(), new KeyNames(common), List.of());
                DraftFiles.create(common, draft, out);
                return ExitCode.DONE;
            }
        }
    }

    @Command(name = "show", description = "Check a draft and say in plain words what it does. It needs no network.")
    static final class Show extends BaseCommand implements Callable<Integer> {

        @Mixin
        DraftReader reader;

        @Override
        public Integer call() {
            DraftReader.Opened opened = reader.open(common);
            DraftSummary words = opened.words();
            common.print(
                    words.toJson(),
                    "%s%n%nTo sign this and nothing else, give 'trade sign' --hash %s"
                            .formatted(words.text(), opened.draft().body().hash()));
            return ExitCode.DONE;
        }
    }

    @Command(
            name = "sign",
            description = "Show a draft, ask, and add your signatures to the file. It needs no network.")
    static final class Sign extends BaseCommand implements Callable<Integer> {

        @Mixin
        DraftReader reader;

        // Lets a script sign with nobody at the terminal. Off because it signs whatever the drafter has put in the
        // file. Turn it on only for a draft that nobody else can write, and otherwise use --hash. There is no gain to
        // measure. See journal/drafts.md.
        @Option(names = "--yes", description = "Sign whatever the file now holds, without being asked.")
        boolean agreed;

        @Option(
                names = "--hash",
                paramLabel = "HASH",
                description = "Sign without being asked, but only the draft for which 'trade show' gave this.")
        @Nullable
        String agreedHash;

        @Override
        public Integer call() {
            DraftReader.Opened opened = reader.open(common);
            Draft draft = opened.draft();
            if (agreedHash != null
                    && !agreedHash.equalsIgnoreCase(draft.body().hash().toString())) {
                throw new SetupException(reader.file + " is not the draft that you were shown, so it was not signed");
            }
            if (opened.keys().isEmpty()) {
                throw new TradeException(
                        TradeException.Reason.NOT_A_SIGNER,
                        draft.body().signers().stream()
                                .map(draft::nameOf)
                                .collect(Collectors.joining(", ", "none of your keys is among this draft's: ", "")));
            }
            if (draft.closesMillis() < System.currentTimeMillis()) {
                throw new SetupException("this draft's window closed at %s. For a new one: granary trade renew %s"
                        .formatted(Instant.ofEpochMilli(draft.closesMillis()), reader.file));
            }

            common.progress(opened.words().text() + "\n");
            if (draft.lacksProofsOfHolds()) {
                throw new SetupException(
                        "it ends a hold without proving how much that holds, so it was not signed. Have it drafted again, or sign it in a folder that reaches the ledger");
            }
            if (!agreed && agreedHash == null && !asked()) {
                common.print(opened.words().toJson(), "Not signed.");
                return ExitCode.REFUSED;
            }
            Draft signed = DraftFiles.sign(draft, opened.keys(), reader.file);
            common.print(
                    new DraftReader.Opened(signed, opened.keys()).words().toJson(),
                    "Signed. " + DraftFiles.nextStep(signed, reader.file));
            return ExitCode.DONE;
        }

        private static boolean asked() {
            Console console = Optional.ofNullable(System.console())
                    .filter(Console::isTerminal)
                    .orElseThrow(() -> new SetupException(
                            "there is no terminal at which to ask you. To sign the above, add --yes"));
            return "yes"
                    .equalsIgnoreCase(String.valueOf(console.readLine("Type yes to sign this: "))
                            .strip());
        }
    }

    @Command(
            name = "submit",
            description = "Send a draft that all have signed. Anybody may, and again: it runs at most once.")
    static final class Submit extends BaseCommand implements RepeatableCommand {
        private static final long CLOCK_CHECK_MILLIS = 1000;

        @Parameters(paramLabel = "FILE", description = "The draft.")
        Path file;

        // Saves coming back when a draft's window opens. Off because that may be days away. Turn it on when the command
        // can be left running until then. There is no gain to measure. See journal/drafts.md.
        @Option(names = "--wait", description = "If its window lies ahead, wait for it.")
        boolean patient;

        @Option(names = "--receipt", paramLabel = "FILE", description = "Write the receipt here, as JSON.")
        @Nullable
        Path receiptFile;

        @Mixin
        TimeoutOption timeout;

        @Override
        public Ending call() throws InterruptedException {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                Draft draft = DraftFiles.read(file, ledger.epoch());
                session.prepareToSend(draft.transaction(draft.key()));
                List<String> sentences = DraftReport.confirmedSentences(draft, session.proofBundle(timeout.deadline()));
                if (receiptFile != null) {
                    UserFiles.requireWritable(receiptFile);
                }
                awaitWindow(draft.opensMillis(), session);
                CommandDeadline deadline = timeout.deadline();
                var submitter = new OrderSubmitter(common, ledger, receiptFile, "submit this same file again.");
                if (draft.hasDeadline()) {
                    DraftOutcome outcome = new DraftSettler(session.client()).submit(draft, deadline.remaining());
                    return new DraftReport(submitter, session, draft, sentences, deadline).print(outcome);
                }
                var rivals = new RivalCheck(session, deadline);
                return submitter.send(
                        new SignedOrder(draft.transaction(), sentences),
                        session,
                        deadline,
                        refusal -> rivals.noneDidTheSame(refusal, Optional.empty()));
            }
        }

        /** Waits in short sleeps, because the machine may be suspended or its clock set meanwhile. */
        private void awaitWindow(long opensMillis, ClientSession session) throws InterruptedException {
            long leftMillis = session.millisUntil(opensMillis, timeout.deadline());
            if (leftMillis > 0) {
                Instant opens = Instant.ofEpochMilli(opensMillis);
                if (!patient) {
                    throw new SetupException("its window opens at " + opens + ". Submit it then, or add --wait");
                }
                common.progress("Waiting until " + opens + ".");
            }
            long dueMillis = System.currentTimeMillis() + leftMillis;
            while (dueMillis > System.currentTimeMillis()) {
                Thread.sleep(Math.clamp(dueMillis - System.currentTimeMillis(), 1, CLOCK_CHECK_MILLIS));
            }
        }
    }

    @Command(
            name = "renew",
            description =
                    "Give a draft a new window, to be signed again, once the ledger proves that the old one moved nothing.")
    static final class Renew extends BaseCommand implements RepeatableCommand {

        @Parameters(paramLabel = "FILE", description = "The draft, which is replaced.")
        Path file;

        @Mixin
        DraftTimes times;

        @Mixin
        TimeoutOption timeout;

        @Override
        public Ending call() {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                Draft old = DraftFiles.read(file, ledger.epoch());
                CommandDeadline deadline = timeout.deadline();
                long nowMillis = DraftOptions.nowMillis(session.proofBundle(deadline));
                TransactionId id = likeThatOf(old.body(), times.newId(ledger.genesis(), nowMillis));
                if (!old.hasDeadline() && session.millisUntil(old.closesMillis() + 1, deadline) > 0) {
                    throw new SetupException("it can still run until %s, and with a second draft both might"
                            .formatted(Instant.ofEpochMilli(old.closesMillis())));
                }
                switch (fateOf(old, session, deadline)) {
                    case DraftOutcome.Ran(Answer.Settled settled) -> {
                        return decline(settled, old);
                    }
                    case DraftOutcome.Ran _, DraftOutcome.Lapsed _, DraftOutcome.CalledOff _ -> {}
                    case DraftOutcome.Open _ ->
                        throw new SetupException(
                                "it can still run until %s, and with a second draft both might. First: granary trade cancel %s"
                                        .formatted(Instant.ofEpochMilli(old.closesMillis()), file));
                    case DraftOutcome.Unanswered _ ->
                        throw new TradeException(
                                TradeException.Reason.UNANSWERED, "the ledger did not say in time whether it ran");
                }
                Draft renewed = times.withDeadline(
                        Draft.renewing(old.body(), id, session.proofBundle(deadline), ledger.wallet()));
                if (old.hasDeadline() && !renewed.hasDeadline()) {
                    renewed = renewed.until(renewed.opensMillis() + old.closesMillis() - old.opensMillis());
                }
                UserFiles.requireWritable(file);
                Optional<Entry> cleared = ClearingDay.admitRenewal(old, renewed, session, deadline, common);
                if (cleared.isPresent()) {
                    ClearingDay.reportCleared(cleared.get(), common);
                    return Ending.tooLateAfter(cleared.get());
                }
                DraftFiles.replace(common, old, renewed, file);
                return Ending.DONE;
            }
        }

        /** Without a ticket only the id keeps a draft from paying twice, so whatever has used that id counts. */
        private static DraftOutcome fateOf(Draft old, ClientSession session, CommandDeadline deadline) {
            if (old.hasDeadline()) {
                return new DraftSettler(session.client()).outcome(old, deadline.remaining());
            }
            return switch (new RivalCheck(session, deadline).fateOfId(old.key())) {
                case Answer.Saved saved -> new DraftOutcome.Ran(saved);
                case Answer.Expired _ -> new DraftOutcome.Lapsed();
                case Answer.Unknown _, Answer.Invalid _ -> new DraftOutcome.Unanswered();
            };
        }

        private Ending decline(Answer.Settled settled, Draft old) {
            String why = old.keys().contains(settled.key())
                    ? "it settled at height %d, so it needs no renewing".formatted(settled.height())
                    : "another transaction settled under its id at height %d, and may have done the same. Find out what it did"
                            .formatted(settled.height());
            common.print(Map.of("error", why, "outcome", settled.toString()), "Not renewed: " + why + ".");
            return Ending.tooLateAfter(settled);
        }

        /** The banks sign a netting only under the id that its time and its operations give. */
        private static TransactionId likeThatOf(TransactionBody old, TransactionId fresh) {
            boolean isNetting = old.id().equals(Netting.idAt(old.id().timeMillis(), old.operations()));
            return isNetting ? Netting.idAt(fresh.timeMillis(), old.operations()) : fresh;
        }
    }
}
