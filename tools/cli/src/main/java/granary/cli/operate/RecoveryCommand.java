package granary.cli.operate;

import granary.cli.ending.UnfinishedException;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommonOptions;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.cli.terminal.UserFiles;
import granary.client.trade.SafeText;
import granary.custody.KeyFiles;
import granary.member.ceremony.MemberFolder;
import granary.member.charter.AmendmentDraft;
import granary.member.charter.RecoveryDraft;
import granary.member.charter.RecoverySteps;
import granary.member.charter.SignedPlans;
import granary.member.charter.TermsChange;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.NodeId;
import granary.protocol.recovery.RecoveryPlan;
import granary.protocol.verify.Verifier;
import granary.runtime.DirectorySource;
import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code recovery} commands are the steps by which members that keep their own keys begin a new epoch without the orderers. */
@Command(
        name = "recovery",
        description =
                "Bring the ledger back after too many orderers have lost their data, or ordering has forked. Members sign twice: a stop, and then a plan.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            RecoveryCommand.Draft.class,
            RecoveryCommand.Read.class,
            RecoveryCommand.Sign.class,
            RecoveryCommand.StopEpoch.class,
            RecoveryCommand.Enact.class,
            GivenUpCommand.class
        })
public final class RecoveryCommand extends BaseCommand {
    @Command(
            name = "draft",
            description = "Any member: write the stop that begins a recovery. It overtakes every earlier one.")
    static final class Draft extends BaseCommand implements Callable<Integer> {
        private static final Duration LIFETIME = Duration.ofDays(14);

        @Option(
                names = "--out",
                required = true,
                paramLabel = "FILE",
                description = "The new file to send to every member.")
        Path out;

        @Option(
                names = "--amendment",
                paramLabel = "FILE",
                description = "Also replace or expel orderers, as this file of 'charter draft' says.")
        @Nullable
        Path amendment;

        @Mixin
        DirectoryOptions directory;

        @Override
        public Integer call() {
            requireNew(out);
            try (LedgerAccess ledger = directory.open(common)) {
                Verifier verifier = DirectoryOptions.fetch(ledger).verifier();
                long nowMillis = System.currentTimeMillis();
                AmendmentDraft given = amendment == null
                        ? AmendmentDraft.of(
                                verifier,
                                TermsChange.of(new TreeMap<>(), OptionalInt.empty()),
                                List.of(),
                                nowMillis + LIFETIME.toMillis())
                        : AmendmentDraft.read(amendment, ledger.genesis());
                var draft =
                        RecoveryDraft.of(new AmendmentDraft(verifier, given.amendment(), given.addresses()), nowMillis);
                return draft.flaw(nowMillis)
                        .map(flaw -> refused(common, flaw))
                        .orElseGet(() -> passOn(common, draft, out));
            }
        }
    }

    /** A step that needs no network. */
    abstract static class Offline extends BaseCommand implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "A stop or a plan.")
        Path file;

        @Option(
                names = "--genesis",
                paramLabel = "FILE",
                description = "Your own copy of genesis (default: the one in --dir).")
        @Nullable
        Path genesisFile;

        @Override
        public Integer call() {
            Path own = ownGenesis();
            Genesis genesis = GenesisFile.readAgreed(own);
            RecoveryDraft draft = RecoveryDraft.read(file, genesis)
                    .seenBy(DirectorySource.besideGenesis(genesis, own)
                            .directory()
                            .verifier());
            return draft.flaw(System.currentTimeMillis())
                    .map(flaw -> refused(common, flaw))
                    .orElseGet(() -> take(draft));
        }

        Path ownGenesis() {
            return Objects.requireNonNullElseGet(genesisFile, () -> common.dir().resolve("genesis.json"));
        }

        abstract int take(RecoveryDraft draft);
    }

    @Command(name = "read", description = "Each member: check a stop or a plan, and read what it does in plain words.")
    static final class Read extends Offline {
        @Override
        int take(RecoveryDraft draft) {
            SignerWarnings.of(common.dir(), draft.epoch(), draft.enacted().charter())
                    .print(common, asJson(draft), draft.inWords(), "");
            return ExitCode.DONE;
        }
    }

    @Command(name = "sign", description = "Each member: add its signature to a stop or a plan.")
    static final class Sign extends Offline {
        @Option(
                names = "--hash",
                required = true,
                paramLabel = "HASH",
                description = "The hash of the file that you have read.")
        String hash;

        @Option(
                names = "--key",
                paramLabel = "FILE",
                description =
                        "The governance key (default: as for 'charter sign'). Each signed plan is noted beside it.")
        @Nullable
        Path key;

        @Option(
                names = "--force",
                description = "Sign a plan even if its reports do not prove that no saved transfer is lost.")
        boolean force;

        @Override
        int take(RecoveryDraft draft) {
            if (!draft.hash().toString().equalsIgnoreCase(hash)) {
                return refused(common, "its hash is not the one that you gave, so it is not the file that you meant");
            }
            if (draft.isForced() && !force) {
                return refused(common, "its plan is forced. Read it, and give --force if you agree");
            }
            UserFiles.requireWritable(file);
            Path keyFile = key == null ? MemberFolder.open(common.dir()).votingKeyFile(draft.epoch()) : key;
            Signer signer = KeyFiles.read(keyFile);
            RecoveryDraft signed = draft.signedWith(signer);
            RecoveryPlan plan = draft.plan();
            if (plan != null
                    && !new SignedPlans(keyFile, signer.publicKey(), ownGenesis())
                            .claim(
                                    draft.epoch().number(),
                                    plan.adoption().round(),
                                    plan.adoption().block().digest())) {
                return refused(
                        common,
                        "this key has signed another plan for the same stop. Go on with that one, or draft a new stop");
            }
            signed.write(file);
            SignerWarnings warnings = key == null
                    ? SignerWarnings.of(
                            common.dir(), draft.epoch(), draft.enacted().charter())
                    : SignerWarnings.NONE;
            warnings.print(common, asJson(signed), signed.inWords(), "\nSigned.");
            return ExitCode.DONE;
        }
    }

    /** A step that gives the nodes what enough members have signed. */
    abstract static class Online extends BaseCommand implements Callable<Integer> {
        @Parameters(arity = "1..*", paramLabel = "FILE", description = "Signed copies of one file.")
        List<Path> files;

        @Option(
                names = "--timeout",
                paramLabel = "SECONDS",
                description = "How long to wait for the nodes (default: 120).")
        double timeoutSeconds = 120;

        @Option(
                names = "--without",
                paramLabel = "execution:INDEX",
                split = ",",
                description =
                        "Ignore what these executors say is confirmed, because the members' receipts show that they lie.")
        List<String> without = new ArrayList<>();

        @Mixin
        DirectoryOptions directory;

        @Override
        public Integer call() {
            Duration timeout = TimeoutOption.of(timeoutSeconds);
            try (LedgerAccess ledger = directory.open(common)) {
                RecoveryDraft draft = files.stream()
                        .map(file -> RecoveryDraft.read(file, ledger.genesis()))
                        .reduce(RecoveryDraft::and)
                        .orElseThrow();
                Optional<String> flaw = draft.flaw(System.currentTimeMillis());
                if (flaw.isPresent() || !draft.isAgreed()) {
                    return refused(
                            common,
                            flaw.orElse("it lacks signatures. Still to sign: " + String.join(", ", draft.unsigned())));
                }
                check(draft);
                if (!draft.epoch().execution().nodes().containsAll(ignored())) {
                    throw new SetupException("--without takes only executors of this epoch");
                }
                try {
                    return take(
                            draft,
                            ledger,
                            new RecoverySteps(ledger.operator(), Instant.now().plus(timeout), common::progress));
                } catch (SetupException e) {
                    throw new UnfinishedException(
                            e.getMessage() + ". The nodes may have taken this step. Put that right, and repeat it",
                            Map.of(),
                            "");
                }
            } catch (TimeoutException e) {
                String why = String.valueOf(e.getMessage());
                common.print(Map.of("error", why), "This step is not done: " + why + ". It is safe to repeat.");
                return ExitCode.UNKNOWN;
            }
        }

        Set<NodeId> ignored() {
            return without.stream().map(NodeId::parse).collect(Collectors.toSet());
        }

        /** Throws for a mistake. Only one that is found here can say that nothing was sent. */
        abstract void check(RecoveryDraft draft);

        abstract int take(RecoveryDraft draft, LedgerAccess ledger, RecoverySteps steps) throws TimeoutException;
    }

    @Command(
            name = "stop",
            description = "One member: give the nodes the signed stop, and write the plan that their answers allow.")
    static final class StopEpoch extends Online {
        private static final Duration ANSWER_TIME = Duration.ofSeconds(5);

        @Option(
                names = "--out",
                required = true,
                paramLabel = "FILE",
                description = "The new file to send to every member.")
        Path out;

        @Option(
                names = "--force",
                description =
                        "If the executors' logs are split or lost, plan to go on from a block that keeps all that any of them says is confirmed.")
        boolean force;

        @Override
        void check(RecoveryDraft draft) {
            if (draft.plan() != null) {
                throw new SetupException("that is a plan already. Give it to: granary recovery enact");
            }
            requireNew(out);
        }

        @Override
        int take(RecoveryDraft draft, LedgerAccess ledger, RecoverySteps steps) throws TimeoutException {
            if (!draft.charter().addresses().isEmpty()) {
                var _ = draft.charter().submitThrough(ledger.operator(), ANSWER_TIME);
                common.progress("The newcomers' owners can now run 'node join', and start them.");
            }
            return steps.stop(draft, force, ignored())
                    .map(plan -> passOn(common, draft.with(plan), out))
                    .orElseGet(() -> refused(common, "epoch " + draft.epoch().number() + " has ended already"));
        }
    }

    @Command(
            name = "enact",
            description = "Any member: give the executors the signed plan, and wait for the new epoch.")
    static final class Enact extends Online {
        @Override
        void check(RecoveryDraft draft) {
            if (draft.plan() == null) {
                throw new SetupException("that is a stop, and has no plan yet. Give it to: granary recovery stop");
            }
        }

        @Override
        int take(RecoveryDraft draft, LedgerAccess ledger, RecoverySteps steps) throws TimeoutException {
            Optional<String> refusal = steps.enact(draft, ignored());
            if (refusal.isPresent()) {
                common.print(Map.of("error", refusal.get()), "No new epoch has begun: " + refusal.get() + ".");
                return ExitCode.REFUSED;
            }
            if (!draft.isEnactedIn(ledger.operator().directory().verifier())) {
                return refused(
                        common,
                        "epoch " + draft.epoch().number() + " has ended without it, by another plan or a charter");
            }
            long epoch = DirectoryOptions.fetch(ledger).epoch().number();
            common.print(Map.of("epoch", epoch), "The ledger is in epoch " + epoch + ".");
            return ExitCode.DONE;
        }
    }

    private static void requireNew(Path out) {
        if (Files.exists(out)) {
            throw new SetupException(out + " exists already, and members may have signed it. Name another --out");
        }
        UserFiles.requireWritable(out);
    }

    private static int passOn(CommonOptions common, RecoveryDraft draft, Path out) {
        draft.write(out);
        common.print(asJson(draft), draft.inWords() + "\nSend " + out + " to every member.");
        return ExitCode.DONE;
    }

    private static Map<String, Object> asJson(RecoveryDraft draft) {
        return new TreeMap<>(Map.of(
                "hash",
                draft.hash().toString(),
                "epoch",
                draft.charter().charter().epoch(),
                "step",
                draft.plan() == null ? "stop" : "plan",
                "changes",
                draft.changes(),
                "forced",
                draft.isForced(),
                "unsigned",
                draft.unsigned()));
    }

    private static int refused(CommonOptions common, String flaw) {
        String why = SafeText.of(flaw);
        common.print(Map.of("error", why), "The recovery is refused: " + why + ". Nothing has changed.");
        return ExitCode.REFUSED;
    }
}
