package granary.cli.operate;

import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.cli.terminal.UserFiles;
import granary.client.trade.SafeText;
import granary.client.trade.TradeException;
import granary.custody.KeyFiles;
import granary.files.settings.HostAndPort;
import granary.member.ceremony.MemberFolder;
import granary.member.charter.AmendmentDraft;
import granary.member.charter.CharterStanding;
import granary.member.charter.Newcomer;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Charter;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.NodeId;
import granary.runtime.DirectorySource;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code charter} commands are the steps by which members that keep their own keys change a running network. */
@Command(
        name = "charter",
        description =
                "Change a network's nodes, members, keys or capacity while it runs. The steps are listed in order.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            CharterCommand.GovernanceKey.class,
            CharterCommand.Offer.class,
            CharterKeyCommands.Apply.class,
            CharterKeyCommands.Rekey.class,
            CharterDraftCommand.class,
            CharterCommand.Read.class,
            CharterCommand.Sign.class,
            CharterCommand.Submit.class,
            CharterCommand.Fetch.class
        })
public final class CharterCommand extends BaseCommand {

    @Command(
            name = "key",
            description =
                    "Each member, on a machine that stays offline: make a governance key, and print its public half.")
    static final class GovernanceKey extends NewKeyCommand {}

    @Command(
            name = "newcomer",
            description = "A new node's owner: make its key in --dir, and a public description for the drafter.")
    static final class Offer extends BaseCommand implements Callable<Integer> {
        @Parameters(paramLabel = "LAYER:INDEX", description = "The seat that it is to have.")
        NodeId seat;

        @Option(
                names = "--address",
                required = true,
                paramLabel = "HOST:PORT",
                description = "Where the others will reach it.")
        String address;

        @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where to write the description.")
        Path out;

        @Override
        public Integer call() {
            MemberFolder folder = MemberFolder.open(common.dir());
            UserFiles.requireWritable(out);
            // An applicant's folder learns here of the charter that admitted it. Any other needs no network.
            LedgerAccess.open(common.dir()).close();
            var newcomer = new Newcomer(seat, folder.memberNumber(), folder.newNodeAt(HostAndPort.parse(address)));
            newcomer.write(out, folder.epoch());
            String key = newcomer.address().key().toString();
            common.print(
                    new TreeMap<>(Map.of("node", seat.toString(), "key", key)),
                    "The new key for %s is%n  %s%nSend %s to whoever drafts, and tell the other members that key yourself."
                            .formatted(seat, key, out));
            return ExitCode.DONE;
        }
    }

    /** A step that needs no network. */
    abstract static class OnDraft extends BaseCommand implements Callable<Integer> {
        @Parameters(paramLabel = "AMENDMENT", description = "The file that 'charter draft' wrote.")
        Path file;

        @Option(
                names = "--genesis",
                paramLabel = "FILE",
                description = "Your own copy of genesis (default: the one in --dir).")
        @Nullable
        Path genesisFile;

        @Override
        public Integer call() {
            Path own = Objects.requireNonNullElseGet(
                    genesisFile, () -> common.dir().resolve("genesis.json"));
            Genesis genesis = GenesisFile.readAgreed(own);
            AmendmentDraft draft = AmendmentDraft.read(file, genesis)
                    .seenBy(DirectorySource.besideGenesis(genesis, own)
                            .directory()
                            .verifier());
            Optional<AmendmentRefusal> refusal = draft.refusal(System.currentTimeMillis());
            return refusal.isPresent() ? refused(common, refusal.get()) : take(draft);
        }

        abstract int take(AmendmentDraft draft);
    }

    @Command(name = "read", description = "Each member: check an amendment, and read what it changes in plain words.")
    static final class Read extends OnDraft {
        @Override
        int take(AmendmentDraft draft) {
            SignerWarnings.of(common.dir(), draft.verifier().epoch(), draft.charter())
                    .print(common, asJson(draft), draft.summary().inWords(), "");
            return ExitCode.DONE;
        }
    }

    @Command(name = "sign", description = "Each member: add its signature to the amendment's file.")
    static final class Sign extends OnDraft {
        @Option(
                names = "--hash",
                required = true,
                paramLabel = "HASH",
                description = "The hash of the charter that you have read.")
        String hash;

        @Option(
                names = "--key",
                paramLabel = "FILE",
                description =
                        "The governance key (default: DIR.governance.key beside --dir, or its member.key while that governs).")
        @Nullable
        Path key;

        @Override
        int take(AmendmentDraft draft) {
            if (!draft.charter().hash().toString().equalsIgnoreCase(hash)) {
                String why = "its hash is not the one that you gave, so it is not the charter that you meant";
                common.print(
                        new TreeMap<>(Map.of("error", why, "reason", "other-charter")),
                        "Nothing was signed: " + why + ".");
                return ExitCode.REFUSED;
            }
            UserFiles.requireWritable(file);
            AmendmentDraft signed = draft.signedWith(KeyFiles.read(
                    key == null
                            ? MemberFolder.open(common.dir())
                                    .votingKeyFile(draft.verifier().epoch())
                            : key));
            signed.write(file);
            SignerWarnings warnings = key == null
                    ? SignerWarnings.of(common.dir(), draft.verifier().epoch(), draft.charter())
                    : SignerWarnings.NONE;
            warnings.print(
                    common,
                    asJson(signed),
                    signed.summary().inWords(),
                    "\nSigned. Submit " + file + ", or pass it on.");
            return ExitCode.DONE;
        }
    }

    @Command(
            name = "submit",
            description =
                    "Any member: give the nodes an amendment with the signatures that it has. They add up what all members submit.")
    static final class Submit extends BaseCommand implements Callable<Integer> {
        private static final Duration TIMEOUT = Duration.ofSeconds(5);

        @Parameters(arity = "1..*", paramLabel = "AMENDMENT", description = "Signed copies of one amendment.")
        List<Path> files;

        @Mixin
        DirectoryOptions directory;

        @Override
        public Integer call() {
            try (LedgerAccess ledger = directory.open(common)) {
                MemberFolder.requireMember(ledger.defaultMember());
                AmendmentDraft draft = files.stream()
                        .map(file -> AmendmentDraft.read(file, ledger.genesis()))
                        .reduce(AmendmentDraft::and)
                        .orElseThrow();
                return report(
                        draft,
                        CharterStanding.byDirectory(draft, DirectoryOptions.fetch(ledger), System.currentTimeMillis())
                                .orElseGet(() -> submit(draft, ledger)));
            }
        }

        /** The first nodes to be asked may have enacted it before the others were, so the directory is fetched again. */
        private static CharterStanding submit(AmendmentDraft draft, LedgerAccess ledger) {
            Map<NodeId, Optional<AmendmentRefusal>> answers = draft.submitThrough(ledger.operator(), TIMEOUT);
            return CharterStanding.of(draft, DirectoryOptions.fetch(ledger), answers, System.currentTimeMillis());
        }

        private int report(AmendmentDraft draft, CharterStanding standing) {
            return switch (standing) {
                case CharterStanding.Enacted() ->
                    report(
                            draft,
                            "enacted",
                            "The charter has been enacted already, and began epoch "
                                    + draft.charter().epoch() + ".");
                case CharterStanding.Pending() ->
                    report(
                            draft,
                            "pending",
                            "The charter is pending. It is enacted once its nodes are ready, and 'granary status' names those that are awaited.");
                case CharterStanding.NeedsSignatures(AmendmentRefusal lack) ->
                    report(
                            draft,
                            "needs-signatures",
                            "The nodes remember it until they restart, or you submit eight other charters: "
                                    + SafeText.of(lack.explanation()) + ".");
                case CharterStanding.Refused(AmendmentRefusal refusal) -> refused(common, refusal);
                case CharterStanding.Unknown(Optional<AmendmentRefusal> unconfirmed) ->
                    throw new TradeException(
                            TradeException.Reason.UNANSWERED,
                            unconfirmed
                                            .map(
                                                    refusal -> "too few nodes took it, and some call it "
                                                            + SafeText.of(refusal.toString())
                                                            + ". That does not prove that it was not enacted, or that it will not be")
                                            .orElse(
                                                    "too few nodes have said that they took it, and it may yet be enacted")
                                    + ". It is safe to submit again");
            };
        }

        private int report(AmendmentDraft draft, String state, String news) {
            common.print(
                    new TreeMap<>(Map.of(
                            "hash",
                            draft.charter().hash().toString(),
                            "epoch",
                            draft.charter().epoch(),
                            "state",
                            state)),
                    news);
            return ExitCode.DONE;
        }
    }

    @Command(
            name = "fetch",
            description =
                    "Any member: bring the file 'directory' in --dir up to date, with the handovers and the nodes' addresses.")
    static final class Fetch extends BaseCommand implements Callable<Integer> {
        private static final Duration POLL = Duration.ofMillis(100);

        @Option(names = "--epoch", paramLabel = "N", description = "Wait until this epoch has begun.")
        long awaited;

        @Mixin
        TimeoutOption timeout;

        @Mixin
        DirectoryOptions directory;

        @Override
        public Integer call() throws InterruptedException {
            Instant deadline = Instant.now().plus(timeout.duration());
            try (LedgerAccess ledger = directory.open(common)) {
                while (ledger.operator().directory().epoch().number() < awaited
                        && Instant.now().isBefore(deadline)) {
                    Thread.sleep(POLL);
                }
                long epoch = DirectoryOptions.fetch(ledger).epoch().number();
                common.print(
                        Map.of("epoch", epoch),
                        "The ledger is in epoch %d.%s"
                                .formatted(
                                        epoch, epoch < awaited ? " 'granary status' names whoever is awaited." : ""));
                return epoch < awaited ? ExitCode.UNKNOWN : ExitCode.DONE;
            }
        }
    }

    static Map<String, Object> asJson(AmendmentDraft draft) {
        Charter charter = draft.charter();
        return new TreeMap<>(Map.of(
                "hash",
                charter.hash().toString(),
                "epoch",
                charter.epoch(),
                "deadline_ms",
                charter.deadlineMillis(),
                "changes",
                draft.summary().changes(),
                "unsigned",
                draft.summary().unsigned()));
    }

    static int refused(CommonOptions common, AmendmentRefusal refusal) {
        String why = SafeText.of(refusal.explanation());
        common.print(
                new TreeMap<>(Map.of("reason", refusal.reason().toString(), "error", why)),
                "The amendment is refused as %s: %s. Nothing has changed.".formatted(refusal.reason(), why));
        return ExitCode.REFUSED;
    }
}
