package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.RepeatableCommand;
import granary.cli.folder.ReadOnlyCall;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.TextTable;
import granary.cli.terminal.TimeArgument;
import granary.cli.terminal.TimeoutOption;
import granary.client.file.OperationFields;
import granary.client.trade.Amounts;
import granary.client.trade.ProofBundle;
import granary.protocol.register.Account;
import granary.protocol.register.Hold;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.runtime.SetupException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

/** The {@code hold} commands place, post, release and show holds, which set an amount aside for escrow or a lien. */
@Command(
        name = "hold",
        description = "Set an amount aside for escrow or a lien, pay it out, or release it.",
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "",
            "Example:",
            "  granary hold place --from 10030 --to 10035 --amount 900.00 --asset USD@40 \\",
            "      --poster 10035 --releaser 10035 --expires +30d",
            "  granary hold post HOLD --amount 250.00",
            "  granary hold release HOLD",
            "  granary hold release HOLD --signer PAYEES_KEY --signer KEY_OF_PAYERS_MEMBER"
        },
        subcommands = {
            HoldCommand.Place.class,
            HoldCommand.Post.class,
            HoldCommand.Release.class,
            HoldCommand.Show.class,
            ListCommands.Holds.class
        })
public final class HoldCommand extends BaseCommand {
    private static final String HOLD = "The hold, as 'hold place' printed it.";

    @Command(name = "place", description = "Set an amount aside in one account for another. The payer signs.")
    static final class Place extends BaseCommand implements RepeatableCommand {

        @Option(names = "--from", required = true, paramLabel = "A", description = "The account in which it is held.")
        long from;

        @Option(
                names = "--to",
                required = true,
                paramLabel = "B",
                description = "The only account to which it can be paid.")
        long to;

        @Option(
                names = "--amount",
                required = true,
                paramLabel = "AMOUNT",
                description = "A decimal amount, such as 12.50.")
        String amount;

        @Option(names = "--asset", required = true, paramLabel = "ASSET", description = "What both accounts hold.")
        String asset;

        @Option(
                names = "--poster",
                required = true,
                paramLabel = "P",
                description = "The account whose keys may pay it out.")
        long poster;

        @Option(
                names = "--releaser",
                required = true,
                paramLabel = "R",
                description = "The account whose keys may give it back.")
        long releaser;

        @Option(
                names = "--expires",
                paramLabel = "TIME",
                description = "When it goes back by itself (default: never), " + TimeArgument.FORMS + ".")
        @Nullable
        String expires;

        @Mixin
        OperationSubmitter sending;

        @Override
        public Ending call() {
            return sending.run(common, context -> {
                ObjectNode hold = OperationSubmitter.operation("place-hold")
                        .put("from", from)
                        .put("to", to)
                        .put("amount", amount)
                        .put("asset", asset)
                        .put("poster", poster)
                        .put("releaser", releaser);
                return expires == null
                        ? hold
                        : hold.put(
                                "expires",
                                TimeArgument.ahead(expires, DraftOptions.nowMillis(context.proofBundle()))
                                        .toString());
            });
        }
    }

    @Command(name = "post", description = "Pay out some or all of a hold. Its poster signs. The rest stays held.")
    static final class Post extends BaseCommand implements RepeatableCommand {

        @Parameters(paramLabel = "HOLD", description = HOLD)
        String id;

        @Option(
                names = "--amount",
                paramLabel = "AMOUNT",
                description = "A decimal amount (default: all that is left).")
        @Nullable
        String amount;

        @Option(
                names = "--asset",
                paramLabel = "ASSET",
                description = "What is held. A whole --amount of an asset with a scale needs it.")
        @Nullable
        String named;

        @Mixin
        OperationSubmitter sending;

        @Override
        public Ending call() {
            return sending.run(common, context -> {
                Hold hold = context.proofBundle().hold(HoldId.parse(id));
                AssetId asset =
                        context.proofBundle().account(hold.terms().from()).asset();
                int scale = context.proofBundle().scale(asset);
                if (named == null && scale > 0 && amount != null && amount.matches("[0-9]{1,30}")) {
                    throw new SetupException(BareAmount.ambiguity(new BigInteger(amount), asset, scale));
                }
                // Nothing remains of a hold that has ended. Its full amount is asked for, so that the ledger's refusal
                // says why.
                long all = hold.state() == Hold.State.ACTIVE
                        ? hold.remaining()
                        : hold.terms().amount();
                return OperationSubmitter.operation("post-hold")
                        .put("hold", id)
                        .put("asset", named == null ? asset.toString() : named)
                        .put("amount", amount != null ? amount : Amounts.format(all, scale));
            });
        }
    }

    @Command(name = "release", description = "Give back what is left of a hold. Its releaser signs.")
    static final class Release extends BaseCommand implements RepeatableCommand {

        @Parameters(paramLabel = "HOLD", description = HOLD)
        String id;

        @Mixin
        OperationSubmitter sending;

        @Override
        public Ending call() {
            return sending.run(
                    common, _ -> OperationSubmitter.operation("release-hold").put("hold", id));
        }
    }

    @Command(
            name = "show",
            description = "Read a hold, proven. One that has ended stays on file until its member needs the room.")
    static final class Show extends BaseCommand implements Callable<Integer> {

        @Parameters(paramLabel = "HOLD", description = HOLD)
        String id;

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            return ReadOnlyCall.run(common, timeout, this::show);
        }

        private void show(ProofBundle proofBundle) {
            Hold hold = proofBundle.hold(HoldId.parse(id));
            Operation.PlaceHold terms = hold.terms();
            Account payer = proofBundle.account(terms.from());
            AssetId asset = payer.asset();
            int scale = proofBundle.scale(asset);
            boolean frozen =
                    hold.state() == Hold.State.ACTIVE && payer.issuerFlags().frozen();
            long height =
                    proofBundle.proofOf(new RecordKey.OfHold(hold.id())).seal().height();
            ObjectNode json = OperationFields.of(terms)
                    .put("hold", hold.id().toString())
                    .put("state", hold.state().toString())
                    .put("payer_frozen_by_issuer", frozen)
                    .put("asset", asset.toString())
                    .put("amount", Amounts.format(terms.amount(), scale))
                    .put("remaining", Amounts.format(hold.remaining(), scale))
                    .put("height", height);
            json.remove("type");
            proofBundle.asset(asset).powers().names().forEach(json.putArray("issuer_powers")::add);
            boolean expires = terms.expiresMillis() != Operation.PlaceHold.NEVER;
            var table = new TextTable()
                    .row("Hold", hold.id())
                    .row(
                            "State",
                            hold.state()
                                    + (frozen
                                            ? ", but it cannot be paid out while the issuer has the payer frozen"
                                            : ""))
                    .row("Issuer's powers", AssetCommand.powersInWords(proofBundle.asset(asset)))
                    .row(
                            "Left",
                            "%s of %s %s"
                                    .formatted(
                                            Amounts.grouped(hold.remaining(), scale),
                                            Amounts.grouped(terms.amount(), scale),
                                            asset))
                    .row("Held", "in account %d, for account %d".formatted(terms.from(), terms.to()))
                    .row("Poster", "account " + terms.poster())
                    .row("Releaser", "account " + terms.releaser())
                    .row("Expires", expires ? Instant.ofEpochMilli(terms.expiresMillis()) : "never")
                    .row("Proven at", "height " + height);
            common.print(json, table.toString());
        }
    }
}
