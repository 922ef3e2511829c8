package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.RepeatableCommand;
import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.TimeoutOption;
import granary.client.answer.Answer;
import granary.client.sign.Wallet;
import granary.client.trade.CallOff;
import granary.client.trade.Draft;
import granary.client.trade.DraftOutcome;
import granary.client.trade.DraftSettler;
import granary.member.ceremony.MemberFolder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code trade} commands that ask what became of a draft, and call it off. Any copy of the draft serves, signed or not. */
final class TradeOutcomeCommands {
    private static final String RETRY = "repeat this command.";

    private TradeOutcomeCommands() {}

    @Command(
            name = "status",
            description =
                    "Prove what became of a draft, and send nothing. It ends with 0 if the draft settled, 1 if it never will, and 3 if it still may.")
    static final class Status extends BaseCommand implements RepeatableCommand {
        @Parameters(paramLabel = "FILE", description = "Any copy of the draft.")
        Path file;

        @Mixin
        TimeoutOption timeout;

        @Override
        public boolean neverSends() {
            return true;
        }

        @Override
        public Ending call() {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                Draft draft = DraftFiles.read(file, ledger.epoch());
                CommandDeadline deadline = timeout.deadline();
                var settler = new DraftSettler(session.client());
                List<String> sentences = DraftReport.confirmedSentences(draft, session.proofBundle(deadline));
                var _ = session.presentEpoch(deadline);
                return new DraftReport(
                                new OrderSubmitter(common, ledger, null, RETRY), session, draft, sentences, deadline)
                        .print(settler.outcome(draft, deadline.remaining()));
            }
        }
    }

    @Command(
            name = "cancel",
            description =
                    "Call off a draft with a deadline, as one of its parties or as that party's member. It ends with 0 if the draft will never settle, and 1 if it has.")
    static final class Cancel extends BaseCommand implements RepeatableCommand {
        @Parameters(paramLabel = "FILE", description = "Any copy of the draft.")
        Path file;

        @Option(
                names = "--key",
                paramLabel = "KEY",
                description =
                        "A party's key: a name or a file (default: the folder's, the member's first). Repeatable.")
        List<String> keys = new ArrayList<>();

        @Mixin
        TimeoutOption timeout;

        @Override
        public Ending call() {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                Draft draft = DraftFiles.read(file, ledger.epoch());
                CommandDeadline deadline = timeout.deadline();
                MemberFolder.requireMember(ledger.defaultMember());
                Wallet wallet =
                        keys.isEmpty() ? ledger.wallet() : Wallet.EMPTY.with(new KeyNames(common).signers(keys));
                CallOff callOff = CallOff.of(draft, session.proofBundle(deadline), wallet, _ -> true);
                List<String> sentences = DraftReport.confirmedSentences(draft, session.proofBundle(deadline));
                DraftOutcome outcome = new DraftSettler(session.client()).callOff(draft, callOff, deadline.remaining());
                Ending ofDraft = new DraftReport(
                                new OrderSubmitter(common, ledger, null, RETRY), session, draft, sentences, deadline)
                        .print(outcome);
                if (outcome instanceof DraftOutcome.Ran(Answer.Settled settled)) {
                    return Ending.tooLateAfter(settled);
                }
                return outcome.isVoid() ? Ending.DONE : ofDraft;
            }
        }
    }
}
