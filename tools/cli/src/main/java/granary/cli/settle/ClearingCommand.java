package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.pay.PaymentCsv;
import granary.cli.pay.PaymentRow;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.ControlTotals;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TextTable;
import granary.cli.terminal.TimeoutOption;
import granary.client.trade.Amounts;
import granary.client.trade.ClearingPlan;
import granary.client.trade.Draft;
import granary.client.trade.ProofBundle;
import granary.protocol.list.ListPage;
import granary.protocol.list.Selection;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.TransactionId;
import granary.runtime.SetupException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The {@code clearing} command nets a day's obligations, and drafts the one transaction that settles them all. */
@Command(
        name = "clearing",
        description = "Settle a day's trades net, in one transaction, from what the debtors have set aside.",
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "",
            "Each debtor places a hold whose payee, poster and releaser is the house. Only the house signs:",
            "  granary clearing draft day.csv --house 10044 --house 10089 --out day.json",
            "  granary trade sign day.json --key exchange.key",
            "  granary trade submit day.json --receipt receipt.json"
        },
        subcommands = ClearingCommand.Write.class)
public final class ClearingCommand extends BaseCommand {
    @Command(
            name = "draft",
            description =
                    "Net a file of obligations, and write the draft. If any account is short, list those instead.")
    static final class Write extends BaseCommand implements Callable<Integer> {
        @Parameters(paramLabel = "FILE", description = "Who owes whom: a CSV file with from, to, amount and asset.")
        Path file;

        @Option(
                names = "--house",
                required = true,
                split = ",",
                paramLabel = "A",
                description = "The account for which an asset has been set aside. Give one for each asset.")
        List<Long> houses;

        @Option(names = "--out", required = true, paramLabel = "FILE", description = "Where the draft goes.")
        Path out;

        @Mixin
        ControlTotals totals;

        @Mixin
        DraftOptions drafting;

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                CommandDeadline deadline = timeout.deadline();
                ProofBundle proofBundle = session.proofBundle(deadline);
                ClearingPlan plan = plan(proofBundle, session, deadline);
                var holds = new ArrayList<Hold>();
                plan.houses().forEach(house -> holds.addAll(holdsFor(house, session, deadline)));
                TransactionId id = drafting.newId(ledger.genesis(), DraftOptions.nowMillis(proofBundle));
                ClearingPlan.Paired paired = plan.pair(holds, drafting.closesMillis(id, ledger.genesis()));
                if (!paired.shortfalls().isEmpty()) {
                    report(paired.shortfalls(), proofBundle);
                    return ExitCode.REFUSED;
                }
                if (paired.operations().isEmpty()) {
                    throw new SetupException(
                            "the rows cancel out and nothing is set aside, so there is nothing to settle");
                }
                Draft draft = drafting.draft(
                        id, paired.operations(), proofBundle, ledger.wallet(), new KeyNames(common), List.of());
                DraftFiles.create(common, draft, out);
                return ExitCode.DONE;
            }
        }

        private ClearingPlan plan(ProofBundle proofBundle, ClientSession session, CommandDeadline deadline) {
            Map<AssetId, Long> byAsset = new HashMap<>();
            for (long house : houses) {
                AssetId asset = proofBundle.account(house).asset();
                if (byAsset.put(asset, house) != null) {
                    throw new SetupException("two of the houses hold " + asset + ". Give one for each asset");
                }
            }
            var plan = new ClearingPlan();
            for (PaymentRow row :
                    PaymentCsv.readOrRefuse(file, totals, proofBundle::scale, session.client(), deadline.remaining())) {
                Long house = byAsset.get(row.asset());
                if (house == null) {
                    throw new SetupException(
                            "line %d is in %s, and no --house holds that".formatted(row.line(), row.asset()));
                }
                plan.add(house, row.payment().transfer());
            }
            return plan;
        }

        private static List<Hold> holdsFor(long house, ClientSession session, CommandDeadline deadline) {
            var selection = new Selection.HoldsOf(house, false, true);
            var holds = new ArrayList<Hold>();
            for (Optional<RecordKey> next = Optional.of(selection.start()); next.isPresent(); ) {
                RecordKey from = next.get();
                ListPage page =
                        session.proven(deadline, (client, left) -> client.list(selection, from, ListPage.FULL, left));
                page.records().forEach(record -> holds.add((Hold) record));
                next = page.next();
            }
            return holds;
        }

        private void report(List<ClearingPlan.Shortfall> shortfalls, ProofBundle proofBundle) {
            ObjectNode json = JsonNodeFactory.instance.objectNode();
            ArrayNode items = json.putArray("short");
            TextTable table = new TextTable().row("Account", "Asset", "Owes", "Set aside", "Short by");
            for (ClearingPlan.Shortfall each : shortfalls) {
                AssetId asset = proofBundle.account(each.house()).asset();
                int scale = proofBundle.scale(asset);
                String owed = Amounts.format(each.owed(), scale);
                String setAside = Amounts.format(each.setAside(), scale);
                String lacking = Amounts.format(each.owed().subtract(BigInteger.valueOf(each.setAside())), scale);
                items.addObject()
                        .put("account", each.account())
                        .put("asset", asset.toString())
                        .put("owes", owed)
                        .put("set_aside", setAside)
                        .put("short_by", lacking);
                table.row(each.account(), asset, owed, setAside, lacking);
            }
            common.print(
                    json,
                    "No draft was written, because these accounts owe more than they have set aside for the house:\n"
                            + table);
        }
    }
}
