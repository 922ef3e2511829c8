package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.RepeatableCommand;
import granary.cli.folder.ClientSession;
import granary.cli.folder.KeyNames;
import granary.cli.folder.LedgerAccess;
import granary.cli.folder.MemberOption;
import granary.cli.folder.ReadOnlyCall;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.TextTable;
import granary.cli.terminal.TimeoutOption;
import granary.client.file.ConsentFields;
import granary.client.file.OperationFields;
import granary.client.trade.AccountStanding;
import granary.client.trade.Amounts;
import granary.client.trade.ProofBundle;
import granary.protocol.crypto.PublicKey;
import granary.protocol.register.Account;
import granary.protocol.transaction.AccountStatus;
import granary.protocol.transaction.Keyring;
import granary.runtime.SetupException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The {@code account} commands open, import, freeze, thaw, close, rekey and show accounts. */
@Command(
        name = "account",
        description = "Open, import, freeze, thaw, close, rekey and show accounts.",
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "",
            "Examples:",
            "  granary account open --member 'Bank 1' --asset USD@40 --owner farmer",
            "  granary account rekey 10030 --owner ann --owner bob --owner cy --threshold 2",
            "  granary account freeze 10030"
        },
        subcommands = {
            AccountCommand.Open.class,
            ImportCommand.class,
            AccountCommand.Show.class,
            ListCommands.Accounts.class,
            AccountCommand.Freeze.class,
            AccountCommand.Thaw.class,
            AccountCommand.Close.class,
            AccountCommand.Rekey.class
        })
public final class AccountCommand extends BaseCommand {

    /** The keys that an account is to have. */
    static final class Owners {
        @Option(
                names = "--owner",
                paramLabel = "KEY",
                description = "A key to control it: a name, or a public key. Up to 8.")
        private List<String> owners = new ArrayList<>();

        @Option(names = "--threshold", paramLabel = "M", description = "With several owners, how many must sign.")
        private @Nullable Integer threshold;

        ObjectNode fields(List<PublicKey> keys) {
            if (threshold == null && keys.size() > 1) {
                throw new SetupException("say with --threshold how many of the " + keys.size() + " owners must sign");
            }
            return OperationFields.of(new Keyring(threshold == null ? 1 : threshold, keys));
        }
    }

    @Command(
            name = "open",
            description =
                    "Open an account for one asset. Its member signs. With no --owner, the folder's own key controls it.")
    static final class Open extends BaseCommand implements RepeatableCommand {

        @Option(
                names = "--asset",
                required = true,
                paramLabel = "ASSET",
                description = "What it holds: CODE@MEMBER, such as USD@41.")
        String asset;

        @Mixin
        MemberOption member;

        @Mixin
        Owners owners;

        @Mixin
        OperationSubmitter sending;

        @Override
        public Ending call() {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir())) {
                // The ledger's next number does not count an opening that is on its way, so a folder's openings take
                // turns.
                return sending.isDrafting()
                        ? open(ledger)
                        : EditLock.holding(ledger.dir().resolve("sent"), () -> open(ledger));
            } catch (IOException e) {
                throw SetupException.unwritable(common.dir(), e);
            }
        }

        private Ending open(LedgerAccess ledger) {
            try (var session = new ClientSession(ledger, ledger.defaultMember())) {
                return sending.run(common, ledger, session, this::opening);
            }
        }

        private ObjectNode opening(OperationSubmitter.Context context) {
            List<PublicKey> keys = context.names().publicKeys(owners.owners);
            int opener = member.orSelf(context.ledger());
            long number = sending.isDrafting()
                    ? context.proofBundle().spareAccount(opener)
                    : context.proofBundle().nextAccount(opener);
            return OperationSubmitter.operation("open-account")
                    .put("account", number)
                    .put("asset", asset)
                    .setAll(owners.fields(
                            keys.isEmpty()
                                    ? List.of(
                                            context.ledger().accountKey(number).publicKey())
                                    : keys));
        }
    }

    @Command(
            name = "rekey",
            description = "Give an account new keys. Its present ones sign, and its member too if it is frozen.")
    static final class Rekey extends BaseCommand implements RepeatableCommand {

        @Parameters(paramLabel = "A", description = "The account's number.")
        long number;

        @Mixin
        Owners owners;

        @Mixin
        OperationSubmitter sending;

        @Override
        public Ending call() {
            if (owners.owners.isEmpty()) {
                throw new SetupException("name the new keys with --owner");
            }
            return sending.run(
                    common,
                    context -> OperationSubmitter.operation("rekey")
                            .put("account", number)
                            .setAll(owners.fields(context.names().publicKeys(owners.owners))));
        }
    }

    abstract static class SetFrozen extends BaseCommand implements RepeatableCommand {
        private final boolean frozen;

        @Option(
                names = "--as-issuer",
                description =
                        "Act as the issuer of its asset, and not as its member. An issuer's folder does so by itself for another member's account.")
        boolean asIssuer;

        @Parameters(paramLabel = "A", description = "The account's number.")
        long number;

        @Mixin
        OperationSubmitter sending;

        SetFrozen(boolean frozen) {
            this.frozen = frozen;
        }

        @Override
        public Ending call() {
            return sending.run(common, context -> {
                Account account = context.proofBundle().account(number);
                boolean onlyIssues = !context.ledger().isOwnMember(account.member())
                        && context.ledger().isOwnMember(account.asset().member());
                return asIssuer || onlyIssues
                        ? OperationSubmitter.operation("set-issuer-freeze")
                                .put("asset", account.asset().toString())
                                .put("account", number)
                                .put("frozen", frozen)
                        : setStatus(number, frozen ? AccountStatus.FROZEN : AccountStatus.OPEN);
            });
        }
    }

    private static ObjectNode setStatus(long account, AccountStatus status) {
        return OperationSubmitter.operation("set-status")
                .put("account", account)
                .put("status", status.toString());
    }

    @Command(
            name = "freeze",
            description = "Stop it from paying and being paid. Its member signs, or its asset's issuer.")
    static final class Freeze extends SetFrozen {
        Freeze() {
            super(true);
        }
    }

    @Command(
            name = "thaw",
            description = "End a freeze. Its member and its asset's issuer can each end only their own.")
    static final class Thaw extends SetFrozen {
        Thaw() {
            super(false);
        }
    }

    @Command(name = "close", description = "Close an empty account, for good. Its member signs.")
    static final class Close extends BaseCommand implements RepeatableCommand {
        @Parameters(paramLabel = "A", description = "The account's number.")
        long number;

        @Mixin
        OperationSubmitter sending;

        @Override
        public Ending call() {
            return sending.run(common, _ -> setStatus(number, AccountStatus.CLOSED));
        }
    }

    @Command(name = "show", description = "Read all of an account, proven.")
    static final class Show extends BaseCommand implements Callable<Integer> {

        @Parameters(paramLabel = "A", description = "The account's number.")
        long number;

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            return ReadOnlyCall.run(common, timeout, this::show);
        }

        private void show(ProofBundle proofBundle) {
            Account account = proofBundle.account(number);
            int scale = proofBundle.scale(account.asset());
            long height = proofBundle.proofOf(number).seal().height();
            ObjectNode json = JsonNodeFactory.instance
                    .objectNode()
                    .put("account", number)
                    .put("member", account.member())
                    .put("asset", account.asset().toString())
                    .put("status", account.status().toString())
                    .put("balance", Amounts.format(account.balance(), scale))
                    .put("held", Amounts.format(account.held(), scale))
                    .put("issuer", account.issuer())
                    .put("height", height)
                    .setAll(OperationFields.of(account.keys()));
            json.setAll(ConsentFields.of(account));
            var table = new TextTable()
                    .row("Account", number + (account.issuer() ? ", an issuer" : ""))
                    .row(
                            "Member",
                            "%s (%d)"
                                    .formatted(
                                            proofBundle
                                                    .epoch()
                                                    .members()
                                                    .get(account.member())
                                                    .name(),
                                            account.member()))
                    .row("Status", AccountStanding.inWords(account, proofBundle.asset(account.asset())))
                    .row("Balance", Amounts.grouped(account.balance(), scale) + " " + account.asset())
                    .row("Held", Amounts.grouped(account.held(), scale) + " " + account.asset())
                    .row(
                            "Signed by",
                            "%d of %d"
                                    .formatted(
                                            account.keys().threshold(),
                                            account.keys().keys().size()));
            var names = new KeyNames(common);
            account.keys().keys().forEach(key -> table.row("", names.describe(key)));
            common.print(json, table.row("Proven at", "height " + height).toString());
        }
    }
}
