package granary.cli.settle;

import granary.cli.ending.Ending;
import granary.cli.ending.RepeatableCommand;
import granary.cli.folder.ClientSession;
import granary.cli.folder.LedgerAccess;
import granary.cli.folder.MemberOption;
import granary.cli.folder.ReadOnlyCall;
import granary.cli.terminal.BaseCommand;
import granary.cli.terminal.CommandDeadline;
import granary.cli.terminal.ExitCode;
import granary.cli.terminal.TextTable;
import granary.cli.terminal.TimeoutOption;
import granary.client.file.ConsentFields;
import granary.client.file.OperationFields;
import granary.client.trade.Amounts;
import granary.client.trade.OperationDescriptions;
import granary.client.trade.ProofBundle;
import granary.protocol.register.Asset;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.IssuerPowers;
import granary.runtime.SetupException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The {@code asset} commands define, issue, redeem, show and list currencies and grain. */
@Command(
        name = "asset",
        description = "Define, issue, redeem and show assets, and decide who holds them.",
        synopsisSubcommandLabel = "COMMAND",
        footer = {
            "",
            "An asset is written CODE@MEMBER, after the member that stands behind it. Examples:",
            "  granary asset define USD@40 --currency 'US dollars' --scale 2 --issuer 40 \\",
            "      --powers consent,freeze",
            "  granary asset define HRW2-27@0 --commodity wheat --grade 'HRW 2' \\",
            "      --crop-year 2027 --measure bushels --scale 3 --issuer 0",
            "  granary asset issue USD@40 --to 10030 --amount 50000.00",
            "  granary asset consent give USD@40 --member 'Bank 3'"
        },
        subcommands = {
            AssetCommand.Define.class,
            AssetCommand.Issue.class,
            AssetCommand.Redeem.class,
            AssetCommand.Restrict.class,
            AssetCommand.Unrestrict.class,
            ConsentCommand.class,
            AssetCommand.Show.class,
            AssetCommand.ListAll.class,
            ListCommands.Holders.class
        })
public final class AssetCommand extends BaseCommand {
    private static final String ASSET = "The asset, written CODE@MEMBER.";
    private static final String AMOUNT = "A decimal amount, such as 12.50.";

    @Command(
            name = "define",
            description = "Define a currency, or grain of one grade and year. The member and the issuer sign.")
    static final class Define extends BaseCommand implements RepeatableCommand {

        @Parameters(paramLabel = "ASSET", description = ASSET)
        String asset;

        @Option(
                names = "--issuer",
                required = true,
                paramLabel = "A",
                description = "The member's account whose keys alone will issue and redeem it.")
        long issuer;

        @Option(names = "--scale", required = true, paramLabel = "N", description = "Decimal places, 0 to 9.")
        int scale;

        @Option(names = "--currency", paramLabel = "NAME", description = "For a currency: its name.")
        @Nullable
        String currency;

        @Option(names = "--commodity", paramLabel = "NAME", description = "For grain: such as wheat.")
        @Nullable
        String commodity;

        @Option(names = "--grade", paramLabel = "NAME", description = "For grain: such as 'HRW 2'.")
        @Nullable
        String grade;

        @Option(names = "--crop-year", paramLabel = "YEAR", description = "For grain.")
        @Nullable
        Integer cropYear;

        @Option(names = "--measure", paramLabel = "NAME", description = "For grain: such as bushels or tonnes.")
        @Nullable
        String measure;

        @Option(
                names = "--powers",
                split = ",",
                paramLabel = "POWER",
                description =
                        "What the issuer may ever do to the holders: consent (decide who may hold it), freeze, or both. By default nothing. None can be added later.")
        List<String> powers = new ArrayList<>();

        @Mixin
        OperationSubmitter sending;

        @Override
        public Ending call() {
            ObjectNode goods = OperationFields.of(goods());
            IssuerPowers.named(powers)
                    .names()
                    .forEach(name -> goods.withArrayProperty("powers").add(name));
            return sending.run(
                    common,
                    _ -> OperationSubmitter.operation("define-asset")
                            .put("asset", asset)
                            .put("issuer", issuer)
                            .setAll(goods));
        }

        private Goods goods() {
            if (currency != null && commodity == null && grade == null && cropYear == null && measure == null) {
                return new Goods.Currency(currency, scale);
            }
            if (currency == null && commodity != null && grade != null && cropYear != null && measure != null) {
                return new Goods.Grain(commodity, grade, cropYear, measure, scale);
            }
            throw new SetupException(
                    "give either --currency, or all of --commodity, --grade, --crop-year and --measure");
        }
    }

    @Command(name = "issue", description = "Put more of an asset into an account. The issuer signs.")
    static final class Issue extends BaseCommand implements RepeatableCommand {

        @Parameters(paramLabel = "ASSET", description = ASSET)
        String asset;

        @Option(names = "--to", required = true, paramLabel = "B", description = "The account that gets it.")
        long to;

        @Option(names = "--amount", required = true, paramLabel = "AMOUNT", description = AMOUNT)
        String amount;

        @Mixin
        OperationSubmitter sending;

        @Override
        public Ending call() {
            return sending.run(
                    common,
                    _ -> OperationSubmitter.operation("issue")
                            .put("asset", asset)
                            .put("to", to)
                            .put("amount", amount));
        }
    }

    @Command(name = "redeem", description = "Take some of an asset off the ledger. The holder and the issuer sign.")
    static final class Redeem extends BaseCommand implements RepeatableCommand {

        @Parameters(paramLabel = "ASSET", description = ASSET)
        String asset;

        @Option(names = "--from", required = true, paramLabel = "A", description = "The account that gives it up.")
        long from;

        @Option(names = "--amount", required = true, paramLabel = "AMOUNT", description = AMOUNT)
        String amount;

        @Mixin
        OperationSubmitter sending;

        @Override
        public Ending call() {
            return sending.run(
                    common,
                    _ -> OperationSubmitter.operation("redeem")
                            .put("asset", asset)
                            .put("from", from)
                            .put("amount", amount));
        }
    }

    abstract static class SetRestricted extends BaseCommand implements RepeatableCommand {
        private final boolean restricted;

        @Parameters(paramLabel = "ASSET", description = ASSET)
        String asset;

        @Mixin
        OperationSubmitter sending;

        SetRestricted(boolean restricted) {
            this.restricted = restricted;
        }

        @Override
        public Ending call() {
            return sending.run(
                    common,
                    _ -> OperationSubmitter.operation("set-restricted")
                            .put("asset", asset)
                            .put("restricted", restricted));
        }
    }

    @Command(
            name = "restrict",
            description =
                    "Require the issuer's consent to other members' new accounts. Those that are open keep working. The issuer signs.")
    static final class Restrict extends SetRestricted {
        Restrict() {
            super(true);
        }
    }

    @Command(
            name = "unrestrict",
            description = "Let members open accounts without consent. What was withdrawn stays so. The issuer signs.")
    static final class Unrestrict extends SetRestricted {
        Unrestrict() {
            super(false);
        }
    }

    @Command(name = "show", description = "Read an asset, and how much of it is issued, proven.")
    static final class Show extends BaseCommand implements Callable<Integer> {

        @Parameters(paramLabel = "ASSET", description = ASSET)
        String text;

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            return ReadOnlyCall.run(common, timeout, this::show);
        }

        private void show(ProofBundle proofBundle) {
            Asset asset = proofBundle.asset(AssetId.parse(text));
            long height = proofBundle
                    .proofOf(new RecordKey.OfAsset(asset.id()))
                    .seal()
                    .height();
            String member =
                    proofBundle.epoch().members().get(asset.id().member()).name();
            var table = new TextTable()
                    .row("Asset", asset.id())
                    .row("Is", OperationDescriptions.of(asset.goods()))
                    .row("Issuer", "account %d at %s".formatted(asset.issuer(), member))
                    .row("Issued", Amounts.grouped(asset.issued(), asset.goods().scale()))
                    .row("Powers", powersInWords(asset));
            if (asset.powers().consent()) {
                table.row(
                        "Restricted",
                        asset.consents().restricted() ? "yes: other members need the issuer's consent" : "no");
            }
            asset.consents()
                    .members()
                    .forEach((named, consent) -> table.row(
                            "Consent",
                            "%s: %s (%d)"
                                    .formatted(
                                            consent,
                                            proofBundle
                                                    .epoch()
                                                    .members()
                                                    .get(named)
                                                    .name(),
                                            named)));
            table.row("Proven at", "height " + height);
            common.print(fields(asset).put("height", height), table.toString());
        }
    }

    @Command(name = "list", description = "List the assets that members have defined, or that one has, proven.")
    static final class ListAll extends BaseCommand implements Callable<Integer> {
        private static final int READS_AT_ONCE = 32;

        @Mixin
        MemberOption member;

        @Mixin
        TimeoutOption timeout;

        @Override
        public Integer call() {
            try (LedgerAccess ledger = LedgerAccess.open(common.dir());
                    var session = new ClientSession(ledger, ledger.defaultMember())) {
                OptionalInt only = member.given(ledger);
                IntStream members = only.isPresent()
                        ? only.stream()
                        : IntStream.range(0, ledger.newestEpoch().members().size());
                List<Asset> assets = read(members, session);
                var table = new TextTable().row("ASSET", "ISSUED", "BY", "IS");
                assets.forEach(asset -> table.row(
                        asset.id(),
                        Amounts.grouped(asset.issued(), asset.goods().scale()),
                        ledger.epoch().members().get(asset.id().member()).name(),
                        OperationDescriptions.of(asset.goods())));
                common.print(
                        Map.of(
                                "assets",
                                assets.stream().map(AssetCommand::fields).toList()),
                        assets.isEmpty() ? "None yet." : table.toString());
                return ExitCode.DONE;
            }
        }

        private List<Asset> read(IntStream members, ClientSession session) {
            CommandDeadline deadline = timeout.deadline();
            return members.boxed()
                    .gather(Gatherers.mapConcurrent(
                            READS_AT_ONCE,
                            number -> session.proven(deadline, (client, left) -> client.catalogue(number, left))))
                    .flatMap(reading -> reading.value().stream())
                    .flatMap(catalogue -> catalogue.assets().stream())
                    .gather(Gatherers.mapConcurrent(
                            READS_AT_ONCE, id -> session.proven(deadline, (client, left) -> client.asset(id, left))))
                    .flatMap(reading -> reading.value().stream())
                    .toList();
        }
    }

    static String powersInWords(Asset asset) {
        return asset.powers().isEmpty()
                ? "none: the issuer can never stop an account, or a hold"
                : OperationDescriptions.warning(asset.id(), asset.powers()).strip();
    }

    private static ObjectNode fields(Asset asset) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("asset", asset.id().toString())
                .put("issuer", asset.issuer())
                .put("issued", Amounts.format(asset.issued(), asset.goods().scale()))
                .setAll(OperationFields.of(asset.goods()));
        return json.setAll(ConsentFields.of(asset));
    }
}
