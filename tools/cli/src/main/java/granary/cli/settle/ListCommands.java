package granary.cli.settle;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.folder.MemberOption;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.TimeoutOption;
import granary.client.file.RecordJson;
import granary.client.trade.AccountStanding;
import granary.client.trade.Amounts;
import granary.client.trade.ProofBundle;
import granary.protocol.list.Selection;
import granary.protocol.register.Account;
import granary.protocol.register.Asset;
import granary.protocol.register.Hold;
import granary.protocol.register.RegisterRecord;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Operation;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** The commands that list a member's accounts, an asset's holders and an account's holds. */
final class ListCommands {
    private ListCommands() {}

    @Command(
            name = "list",
            description = "List a member's accounts, closed ones too, proven complete.",
            footer = ListOptions.FOOTER)
    static final class Accounts extends BaseCommand implements Callable<Integer> {
        @Mixin
        MemberOption memberOption;

        @Mixin
        ListOptions list;

        @Override
        public Integer call() {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                var selection = new Selection.AccountsOf(memberOption.orSelf(ledger));
                return list.print(common, session, selection, new AccountRows(session, list.timeout));
            }
        }
    }

    @Command(
            name = "holders",
            description = "List the accounts in an asset at all members, proven complete.",
            footer = ListOptions.FOOTER)
    static final class Holders extends BaseCommand implements Callable<Integer> {
        @Parameters(paramLabel = "ASSET", description = "The asset, written CODE@MEMBER.")
        String asset;

        @Mixin
        ListOptions list;

        @Override
        public Integer call() {
            AssetId id = AssetId.parse(asset);
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                var rows = new AccountRows(session, list.timeout);
                // A mistyped asset must be an error, and not an empty list.
                var _ = rows.scaleOf(id);
                return list.print(common, session, new Selection.HoldersOf(id), rows);
            }
        }
    }

    @Command(
            name = "list",
            description = "List the active holds on an account and in its favour, proven complete.",
            footer = ListOptions.FOOTER)
    static final class Holds extends BaseCommand implements Callable<Integer> {
        @Parameters(paramLabel = "A", description = "The account's number.")
        long account;

        @Option(
                names = "--side",
                paramLabel = "SIDE",
                description = "The account's part in the holds: payer, payee or both (the default).")
        String side = "both";

        @Mixin
        ListOptions list;

        @Override
        public Integer call() {
            var selection = Selection.HoldsOf.onSide(account, side);
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                ProofBundle proofBundle = session.proofBundle(list.timeout.deadline());
                AssetId asset = proofBundle.account(account).asset();
                return list.print(common, session, selection, new HoldRows(asset, proofBundle.scale(asset)));
            }
        }
    }

    private static final class AccountRows implements ListOptions.Rows {
        private final ClientSession session;
        private final TimeoutOption timeout;
        private final Map<AssetId, Asset> assets = new HashMap<>();

        AccountRows(ClientSession session, TimeoutOption timeout) {
            this.session = session;
            this.timeout = timeout;
        }

        @Override
        public String name() {
            return "accounts";
        }

        @Override
        public String heading() {
            return line("Account", "Member", "Balance", "Held", "Asset", "Status");
        }

        @Override
        public String row(RegisterRecord record) {
            var account = (Account) record;
            int scale = scaleOf(account.asset());
            return line(
                    account.number(),
                    account.member(),
                    Amounts.grouped(account.balance(), scale),
                    Amounts.grouped(account.held(), scale),
                    account.asset(),
                    AccountStanding.inWords(account, asset(account.asset())));
        }

        @Override
        public void putInto(ObjectNode json, RegisterRecord record) {
            var account = (Account) record;
            RecordJson.putInto(json.put("account", account.number()), account, scaleOf(account.asset()));
        }

        int scaleOf(AssetId asset) {
            return asset(asset).goods().scale();
        }

        private Asset asset(AssetId id) {
            return assets.computeIfAbsent(
                    id, _ -> session.proofBundle(timeout.deadline()).asset(id));
        }

        private static String line(Object... cells) {
            return "%9s  %6s  %18s  %18s  %-12s  %s%n".formatted(cells);
        }
    }

    private record HoldRows(AssetId asset, int scale) implements ListOptions.Rows {
        @Override
        public String name() {
            return "holds";
        }

        @Override
        public String heading() {
            return line("In", "For", "Left, " + asset, "Poster", "Releaser", "Expires", "Hold");
        }

        @Override
        public String row(RegisterRecord record) {
            var hold = (Hold) record;
            Operation.PlaceHold terms = hold.terms();
            boolean expires = terms.expiresMillis() != Operation.PlaceHold.NEVER;
            return line(
                    terms.from(),
                    terms.to(),
                    Amounts.grouped(hold.remaining(), scale),
                    terms.poster(),
                    terms.releaser(),
                    expires ? Instant.ofEpochMilli(terms.expiresMillis()) : "never",
                    hold.id());
        }

        @Override
        public void putInto(ObjectNode json, RegisterRecord record) {
            var hold = (Hold) record;
            RecordJson.putInto(json.put("hold", hold.id().toString()), hold, asset, scale);
        }

        private static String line(Object... cells) {
            return "%9s  %9s  %18s  %9s  %9s  %-24s  %s%n".formatted(cells);
        }
    }
}
