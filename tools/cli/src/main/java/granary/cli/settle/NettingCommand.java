package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TextTable;
import granary.cli.terminal.TimeoutOption;
import granary.cli.terminal.UserFiles;
import granary.client.interbank.Netting;
import granary.client.interbank.NettingScheme;
import granary.client.trade.Amounts;
import granary.client.trade.Draft;
import granary.client.trade.DraftSummary;
import granary.client.trade.ProofBundle;
import granary.client.trade.SafeText;
import granary.client.trade.TradeException;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.TransactionId;
import granary.runtime.SetupException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The {@code netting} commands draft and sign a multilateral netting, which settles the banks' net positions in one
 * transaction.
 */
@Command(
        name = "netting",
        description = "Settle what banks owe each other, in one transaction that pays only the differences.",
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "",
            "SCHEME is what the banks have agreed, once: {\"settlement_asset\": \"USD@44\", \"accounts\": [...]}",
            "  granary netting draft scheme.json --out netting.json --until +2h the exchange",
            "  granary netting sign scheme.json netting.json                    each bank",
            "  granary trade submit netting.json --wait                         the exchange"
        },
        subcommands = {NettingCommand.Write.class, NettingCommand.Sign.class})
public final class NettingCommand extends BaseCommand {

    /** A step that reads the scheme's accounts from the ledger. */
    abstract static class OnScheme extends BaseCommand implements Callable<Integer> {

        @Parameters(index = "0", paramLabel = "SCHEME", description = "The file with the banks' accounts.")
        Path schemeFile;

        @Mixin
        TimeoutOption timeout;

        abstract int run(LedgerAccess ledger, ProofBundle proofBundle, NettingScheme scheme);

        @Override
        public Integer call() {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                ProofBundle proofBundle = session.proofBundle(timeout.deadline());
                return run(ledger, proofBundle, NettingScheme.read(UserFiles.read(schemeFile), proofBundle));
            }
        }

        int report(Netting netting, NettingScheme scheme, ProofBundle proofBundle, String nextStep) {
            return report(JsonNodeFactory.instance.objectNode(), "", netting, scheme, proofBundle, nextStep);
        }

        /** The drafter's own text comes first, so that it cannot scroll the positions away. */
        int report(Draft draft, Netting netting, NettingScheme scheme, ProofBundle proofBundle, String nextStep) {
            DraftSummary summary = DraftSummary.of(draft, Set.of());
            String quoted = String.join("\n", summary.draftersText()).stripLeading();
            ObjectNode json = JsonNodeFactory.instance
                    .objectNode()
                    .put("reference", summary.reference())
                    .put("memo", summary.memo());
            return report(json, quoted.isEmpty() ? "" : quoted + "\n\n", netting, scheme, proofBundle, nextStep);
        }

        private int report(
                ObjectNode json,
                String preface,
                Netting netting,
                NettingScheme scheme,
                ProofBundle proofBundle,
                String nextStep) {
            int scale = proofBundle.scale(scheme.asset());
            json.put("gross", Amounts.format(netting.gross(), scale)).put("net", Amounts.format(netting.net(), scale));
            ArrayNode banks = json.putArray("banks");
            var table = new TextTable().setRight(1, 2, 3).row("BANK", "OWES", "IS OWED", "NET");
            netting.positions().forEach((bank, position) -> {
                banks.addObject()
                        .put("member", bank)
                        .put("owes", Amounts.format(position.owes(), scale))
                        .put("is_owed", Amounts.format(position.isOwed(), scale))
                        .put("net", Amounts.format(position.net(), scale));
                table.row(
                        nameOf(bank, proofBundle),
                        Amounts.grouped(position.owes(), scale),
                        Amounts.grouped(position.isOwed(), scale),
                        Amounts.grouped(position.net(), scale));
            });
            String words = "%s%nObligations of %s are settled by moving %s %s.%n"
                    .formatted(
                            table,
                            Amounts.grouped(netting.gross(), scale),
                            Amounts.grouped(netting.net(), scale),
                            scheme.asset());
            common.print(json, preface + (banks.isEmpty() ? "" : words) + nextStep);
            return ExitCode.DONE;
        }
    }

    @Command(name = "draft", description = "Work out from proven balances who owes what, and write the draft.")
    static final class Write extends OnScheme {
        @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where the draft goes.")
        Path out;

        @Option(
                names = "--without",
                paramLabel = "MEMBER",
                description = "Leave what this bank owes, and is owed, for another day. Repeatable.")
        List<Integer> leftOut = new ArrayList<>();

        @Mixin
        DraftOptions drafting;

        @Override
        int run(LedgerAccess ledger, ProofBundle proofBundle, NettingScheme scheme) {
            Netting netting = Netting.of(scheme, Set.copyOf(leftOut));
            if (netting.operations().isEmpty()) {
                return report(netting, scheme, proofBundle, "Nothing is owed, so no draft was written.");
            }
            List<String> obstacles = netting.obstacles(proofBundle);
            if (!obstacles.isEmpty()) {
                throw new SetupException(String.join(", and ", obstacles)
                        + ". Draft again once that has changed, or leave a bank out with --without");
            }
            requireFunds(netting.shortfalls(), scheme, proofBundle);
            Draft draft;
            try {
                draft = drafting.draft(
                        Netting.idAt(
                                drafting.newId(ledger.genesis(), DraftOptions.nowMillis(proofBundle))
                                        .timeMillis(),
                                netting.operations()),
                        netting.operations(),
                        proofBundle,
                        ledger.wallet(),
                        new KeyNames(common),
                        List.of());
            } catch (TradeException e) {
                throw e.reason() == TradeException.Reason.TOO_LARGE
                        ? new TradeException(
                                e.reason(),
                                e.getMessage()
                                        + ". Leave a bank out with --without, or have each bank give all its routes' accounts one key")
                        : e;
            }
            DraftFiles.create(draft, out);
            return report(
                    netting,
                    scheme,
                    proofBundle,
                    "Written to %s. Each bank signs with: granary netting sign %s %1$s".formatted(out, schemeFile));
        }

        private static void requireFunds(Map<Integer, Long> shortfalls, NettingScheme scheme, ProofBundle proofBundle) {
            if (!shortfalls.isEmpty()) {
                throw new SetupException(shortfalls.entrySet().stream()
                        .map(lack -> "%s needs %s %s more. Draft again once it has paid that in, or add --without %d"
                                .formatted(
                                        nameOf(lack.getKey(), proofBundle),
                                        Amounts.grouped(lack.getValue(), proofBundle.scale(scheme.asset())),
                                        scheme.asset(),
                                        lack.getKey()))
                        .collect(Collectors.joining(". ")));
            }
        }
    }

    @Command(
            name = "sign",
            description =
                    "Sign a draft without being asked, but only if it is exactly a netting under your copy of the scheme.")
    static final class Sign extends OnScheme {
        @Parameters(index = "1", paramLabel = "FILE", description = "The draft.")
        Path file;

        @Option(
                names = "--key",
                paramLabel = "KEY",
                description = "Your key: a name or a file (default: all of the folder's). Repeatable.")
        List<String> keys = new ArrayList<>();

        @Override
        int run(LedgerAccess ledger, ProofBundle proofBundle, NettingScheme scheme) {
            Draft draft = DraftFiles.read(file, ledger.epoch());
            Netting netting = Netting.in(draft.body().operations(), scheme)
                    .orElseThrow(() -> new TradeException(
                            TradeException.Reason.BAD_DRAFT,
                            "%s is not a netting under %s, so it was not signed. See: granary trade show %1$s"
                                    .formatted(file, schemeFile)));
            TransactionId id = draft.body().id();
            if (!id.equals(Netting.idAt(id.timeMillis(), netting.operations()))) {
                throw new TradeException(
                        TradeException.Reason.BAD_DRAFT,
                        "the id of %s is not the one that 'netting draft' gives, and may be another transaction's, so it was not signed"
                                .formatted(file));
            }
            List<Signer> signers =
                    keys.isEmpty() ? draft.signersIn(ledger.wallet()) : new KeyNames(common).signers(keys);
            if (signers.isEmpty()) {
                return report(draft, netting, scheme, proofBundle, "It needs none of this folder's keys.");
            }
            Draft signed = DraftFiles.sign(draft, signers, file);
            int missing = signed.missing().size();
            return report(
                    signed,
                    netting,
                    scheme,
                    proofBundle,
                    DraftSummary.of(draft, Set.of()).window() + "\nSigned. "
                            + (missing == 0 ? DraftFiles.nextStep(signed, file) : missing + " more must sign."));
        }
    }

    private static String nameOf(int member, ProofBundle proofBundle) {
        return SafeText.of(proofBundle.epoch().members().get(member).name());
    }
}
