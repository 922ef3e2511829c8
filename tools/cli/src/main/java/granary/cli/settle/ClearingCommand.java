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
import granary.cli.terminal.TimeoutOption;
import granary.cli.terminal.UserFiles;
import granary.client.AccountFinder;
import granary.client.trade.BodySeries;
import granary.client.trade.ClearingPlan;
import granary.client.trade.Draft;
import granary.client.trade.DraftSummary;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.keys.KeyLog;
import granary.protocol.list.ListPage;
import granary.protocol.list.Selection;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.state.Entry;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.TransactionId;
import granary.runtime.SetupException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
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
                    "Net a file of obligations, and write the draft. If any account is short, or the day has been cleared, say so instead. --reference names the day.")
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
            if (Files.exists(out)) {
                throw new SetupException(out + " exists already. Name another file, or remove it");
            }
            UserFiles.requireWritable(out);
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                // The first reading of a long key log is not bounded by the timeout, and so comes before it.
                var _ = session.paymentKeys(KeyLog.RUNS, timeout.duration(), common::progress);
                CommandDeadline deadline = timeout.deadline();
                ProofBundle proofBundle = session.proofBundle(deadline);
                ClearingPlan plan = plan(proofBundle, session, deadline);
                TransactionId id = drafting.newId(ledger.genesis(), DraftOptions.nowMillis(proofBundle));
                long closesMillis = drafting.closesMillis(id, ledger.genesis());
                // A deadline that is too late would otherwise be reported as members who are short.
                BodySeries.requireWithinReach(id, closesMillis, ledger.genesis().timing());
                var day = new ClearingDay(plan, drafting.reference(), session, deadline, common);
                // A day that has settled has used its holds, and would look as if every debtor were short.
                Optional<Entry> cleared = day.settlement();
                if (cleared.isPresent()) {
                    return decline(cleared.get());
                }
                plan.mustEnd(day.contestedHolds(
                        proofBundle.proofOf(new RecordKey.OfBook(0)).seal().timeMillis()));
                ClearingPlan.Paired paired = pair(plan, closesMillis, session, deadline);
                var findings = new ClearingFindings(
                        plan, paired, accountsOf(plan, session, deadline), proofBundle, closesMillis);
                if (findings.stopTheClearing()) {
                    ObjectNode json = JsonNodeFactory.instance.objectNode();
                    common.print(json, "No draft was written. " + String.join("\n\n", findings.report(json)));
                    return ExitCode.REFUSED;
                }
                if (paired.operations().isEmpty()) {
                    throw new SetupException(
                            "the rows cancel out and nothing is set aside, so there is nothing to settle");
                }
                Draft draft = drafting.draft(
                        id, paired.operations(), proofBundle, ledger.wallet(), new KeyNames(common), List.of());
                return day.admit(draft).map(this::decline).orElseGet(() -> write(draft, findings));
            }
        }

        private int decline(Entry ofEarlierClearing) {
            ClearingDay.reportCleared(ofEarlierClearing, common);
            return ExitCode.REFUSED;
        }

        /** The findings come last, since the draft's own words may have a thousand lines. */
        private int write(Draft draft, ClearingFindings findings) {
            DraftFiles.create(draft, out);
            DraftSummary words = DraftSummary.of(draft, Set.of());
            ObjectNode json = words.toJson();
            var paragraphs = new ArrayList<>(List.of(words.text()));
            paragraphs.addAll(findings.report(json));
            paragraphs.add("Written to " + out + ". " + DraftFiles.nextStep(draft, out));
            common.print(json, String.join("\n\n", paragraphs));
            return ExitCode.DONE;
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

        /** A hold with another payee is not in the house's list, so it is looked for among those of the accounts that are short. */
        private static ClearingPlan.Paired pair(
                ClearingPlan plan, long closesMillis, ClientSession session, CommandDeadline deadline) {
            var holds = new TreeMap<HoldId, Hold>();
            plan.houses().forEach(house -> list(new Selection.HoldsOf(house, false, true), holds, session, deadline));
            ClearingPlan.Paired paired = plan.pair(List.copyOf(holds.values()), closesMillis);
            if (paired.shortfalls().isEmpty()) {
                return paired;
            }
            paired.shortfalls()
                    .forEach(
                            each -> list(new Selection.HoldsOf(each.account(), true, false), holds, session, deadline));
            return plan.pair(List.copyOf(holds.values()), closesMillis);
        }

        private static void list(
                Selection selection, Map<HoldId, Hold> holds, ClientSession session, CommandDeadline deadline) {
            for (Optional<RecordKey> next = Optional.of(selection.start()); next.isPresent(); ) {
                RecordKey from = next.get();
                ListPage page =
                        session.proven(deadline, (client, left) -> client.list(selection, from, ListPage.FULL, left));
                page.records().stream().map(Hold.class::cast).forEach(hold -> holds.put(hold.id(), hold));
                next = page.next();
            }
        }

        private static Map<Long, Account> accountsOf(
                ClearingPlan plan, ClientSession session, CommandDeadline deadline) {
            List<Long> numbers = plan.houses().stream()
                    .flatMap(house -> plan.netsOf(house).keySet().stream())
                    .toList();
            try {
                return new AccountFinder(session.client()).find(numbers, deadline::remaining);
            } catch (CompletionException _) {
                throw new TradeException(TradeException.Reason.UNANSWERED, "no executor proved the accounts in time");
            }
        }
    }
}
