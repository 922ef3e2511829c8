package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.RepeatableCommand;
import granary.cli.terminal.BaseCommand;
import granary.runtime.SetupException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The {@code return} command pays back some or all of a payment, with a link to it in both parties' statements. */
@Command(
        name = "return",
        description =
                "Pay back some or all of a payment that an account got. The ledger lets no more be returned than was paid.",
        footer = {
            "",
            "The account's statement and its member's feed show each entry's sequence number. Examples:",
            "  granary return --from 10075 --sequence 41 --reference 'paid twice'",
            "  granary return --from 10075 --sequence 43 --amount 50.00 --asset USD@40"
        })
public final class ReturnCommand extends BaseCommand implements RepeatableCommand {
    @Option(
            names = "--from",
            required = true,
            paramLabel = "B",
            description = "The account that was paid, and now pays back.")
    long from;

    @Option(names = "--sequence", required = true, paramLabel = "N", description = "The entry by which it was paid.")
    long sequence;

    @Option(
            names = "--to",
            paramLabel = "A",
            description = "The account that paid, as a check. It is needed for one leg of a route or a trade.")
    @Nullable
    Long to;

    @Option(
            names = "--amount",
            paramLabel = "AMOUNT",
            description = "A decimal amount of --asset, such as 12.50 (default: the whole payment).")
    @Nullable
    String amount;

    @Option(names = "--asset", paramLabel = "ASSET", description = "What the account holds.")
    @Nullable
    String asset;

    @Mixin
    OperationSubmitter sending;

    @Override
    public Ending call() {
        if (amount != null && asset == null) {
            throw new SetupException("give --asset with --amount");
        }
        ObjectNode operation = OperationSubmitter.operation("return")
                .put("from", from)
                .put("sequence", sequence)
                .put("to", to)
                .put("amount", amount)
                .put("asset", asset)
                .removeNulls();
        return sending.run(common, _ -> operation);
    }
}
