package granary.cli.prove;

import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TimeoutOption;
import granary.client.trade.AccountStanding;
import granary.client.trade.Amounts;
import granary.client.trade.ProofBundle;
import granary.client.trade.TradeException;
import granary.protocol.register.Account;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The {@code balance} command reads an account's balance, and verifies its Merkle proof. */
@Command(
        name = "balance",
        description = "Read a balance, proven, and no older than anything this folder has seen.",
        footer = "%nWith --json, \"balance\" and \"held\" are in minor units.")
public final class BalanceCommand extends BaseCommand implements Callable<Integer> {

    @Parameters(paramLabel = "A", description = "The account's number.")
    long number;

    @Mixin
    TimeoutOption timeout;

    @Override
    public Integer call() {
        CommandDeadline deadline = timeout.deadline();
        try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                var session = new ClientSession(ledger, ledger.memberFor(number))) {
            try {
                show(session.proofBundle(deadline));
                return ExitCode.DONE;
            } catch (TradeException e) {
                if (e.reason() != TradeException.Reason.UNANSWERED) {
                    throw e;
                }
                common.print(
                        fields().putNull("balance").putNull("height"),
                        "unknown: no executor proved a fresh balance in time.\n" + ClientSession.advice(ledger));
                return ExitCode.UNKNOWN;
            }
        }
    }

    private void show(ProofBundle proofBundle) {
        Account account = proofBundle.account(number);
        int scale = proofBundle.scale(account.asset());
        String standing = AccountStanding.inWords(account, proofBundle.asset(account.asset()));
        long height = proofBundle.proofOf(number).seal().height();
        common.print(
                fields().put("balance", account.balance())
                        .put("height", height)
                        .put("held", account.held())
                        .put("asset", account.asset().toString())
                        .put("scale", scale),
                "Account %d%s has %s %s%s, proven at height %d."
                        .formatted(
                                number,
                                standing.equals(AccountStanding.OPEN) ? "" : " (" + standing + ")",
                                Amounts.grouped(account.balance(), scale),
                                account.asset(),
                                account.held() == 0
                                        ? ""
                                        : " to spend and " + Amounts.grouped(account.held(), scale) + " held",
                                height));
    }

    private ObjectNode fields() {
        return JsonNodeFactory.instance.objectNode().put("account", number);
    }
}
