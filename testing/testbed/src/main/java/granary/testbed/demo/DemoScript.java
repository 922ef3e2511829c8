package granary.testbed.demo;

import granary.cli.terminal.ExitCode;
import granary.custody.KeyFolder;
import granary.localnet.LocalNetwork;
import granary.protocol.genesis.NodeId;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * The steps of the demonstration. It opens new accounts each time, and reuses its keys and assets, so it can be run
 * again on the same ledger.
 */
public final class DemoScript {

    private static final int ELEVATOR = 6;
    private static final int MILL = 7;
    private static final int BANK = 41;
    private static final String WHEAT = "HRW2-27@" + ELEVATOR;
    private static final String CASH = "USD@" + BANK;

    /** One party's accounts. */
    private record Holder(long wheat, long cash) {}

    private record Cast(Holder farmer, Holder mill, Holder lender, long fees) {}

    private final DemoShell stage;
    private final LocalNetwork network;
    private final Path folder;
    private final KeyFolder keys;
    private final String genesis;

    /** It leaves its files in that folder, which must be empty. */
    public DemoScript(DemoShell stage, LocalNetwork network, Path folder) {
        this.stage = stage;
        this.network = network;
        this.folder = folder;
        keys = new KeyFolder(network.dir());
        genesis = DemoShell.word(network.genesisFile());
    }

    public void tell() throws IOException, InterruptedException {
        Cast cast = openAccounts();
        issue(cast);
        String lien = placeLien(cast);
        String trade = trade(cast, lien);
        lie(cast);
        statement(cast, trade);
    }

    private Cast openAccounts() {
        stage.act("The parties", """
                Dana grows wheat, and stores it at the elevator of Cooperative 7. A mill buys through Cooperative 8.
                Bank 2 keeps everybody's cash, and lent Dana the money for seed. Each party has a key of its own.""");
        for (String name : List.of("dana", "mill", "lender", "exchange")) {
            if (!keys.all().containsKey(name)) {
                stage.run("key new " + name);
            }
        }
        define(WHEAT, ELEVATOR, "--commodity wheat --grade 'HRW 2' --crop-year 2027 --measure bushels --scale 3");
        define(CASH, BANK, "--currency 'US dollars' --scale 2");
        return new Cast(
                holder("dana", ELEVATOR), holder("mill", MILL), holder("lender", BANK), open("exchange", BANK, CASH));
    }

    private void define(String asset, int member, String goods) {
        if (stage.ask("asset list --member " + member)
                .findValuesAsString("asset")
                .contains(asset)) {
            return;
        }
        long issuer = opened(stage.run("account open --member %d --asset UNIT@0".formatted(member)));
        stage.run("asset define %s --issuer %d %s".formatted(asset, issuer, goods));
    }

    private Holder holder(String key, int grainMember) {
        return new Holder(open(key, grainMember, WHEAT), open(key, BANK, CASH));
    }

    private long open(String key, int member, String asset) {
        long account =
                opened(stage.run("account open --member %d --asset %s --owner %s".formatted(member, asset, key)));
        stage.quote("account " + account);
        return account;
    }

    private void issue(Cast cast) {
        stage.act("The elevator issues wheat, and the bank issues cash", """
                Dana delivers 5,000 bushels, and the elevator issues them to her. The mill deposits $40,000.""");
        BigDecimal before = issued(WHEAT);
        stage.run("asset issue %s --to %d --amount 5000"
                .formatted(WHEAT, cast.farmer().wheat()));
        stage.run("asset issue %s --to %d --amount 40000.00"
                .formatted(CASH, cast.mill().cash()));
        stage.check(has(cast.farmer().wheat(), "5000.000"), "Dana has 5,000 bushels");
        stage.check(
                issued(WHEAT).subtract(before).compareTo(new BigDecimal(5000)) == 0,
                "the elevator owes exactly that much more");
    }

    private String placeLien(Cast cast) {
        stage.act("The bank takes a lien", """
                The loan is secured on the crop. The wheat stays in Dana's account, but only the bank can free it.""");
        long lender = cast.lender().wheat();
        String lien = stage.run(
                        "hold place --from %d --to %d --amount 5000 --asset %s --poster %d --releaser %d --expires +90d"
                                .formatted(cast.farmer().wheat(), lender, WHEAT, lender, lender))
                .at("/holds/0")
                .asString();
        JsonNode sale = stage.run(
                ExitCode.REFUSED,
                "transfer --from %d --to %d --amount 1 --asset %s"
                        .formatted(cast.farmer().wheat(), cast.mill().wheat(), WHEAT));
        stage.check(
                outcome(sale).equals("refused:insufficient-funds"),
                "she cannot sell one bushel behind the bank's back");
        return lien;
    }

    private String trade(Cast cast, String lien) throws IOException {
        stage.act("A trade settles, with the fee and the lien", """
                The mill buys it all at $6.25. The exchange drafts one transaction that frees the wheat, delivers it, pays for
                it, repays the loan and takes the fee. The file goes from party to party. Each signs with no network, with
                only its key and the genesis file, after reading what the bytes really say. This is what Dana sees:""");
        Files.writeString(folder.resolve("terms.json"), terms(cast, lien));
        String draft = file("trade.json");
        stage.run("trade draft %s --out %s --reference 'Contract 4471'".formatted(file("terms.json"), draft));
        stage.show("trade show %s --genesis %s --key dana".formatted(draft, genesis));
        stage.say("Dana and the mill sign. Without the bank it goes nowhere.");
        stage.run("trade sign %s --genesis %s --key dana --yes".formatted(draft, genesis));
        stage.run("trade sign %s --genesis %s --key mill --yes".formatted(draft, genesis));
        JsonNode early = stage.run(ExitCode.UNKNOWN, "trade submit " + draft);
        stage.check(early.path("reason").asString().equals("missing-signer"), "two signatures of three are not enough");
        stage.run("trade sign %s --genesis %s --key lender --yes".formatted(draft, genesis));
        JsonNode settled = stage.run("trade submit %s --receipt %s".formatted(draft, file("receipt.json")));
        stage.check(
                outcome(settled).equals("settled"),
                "settled at height " + settled.path("height").asLong());
        stage.check(
                stage.run("trade submit " + draft).equals(settled),
                "sent again, it has the same outcome, and does not run twice");
        checkBalances(cast, lien);
        JsonNode receipt = stage.run("verify %s --genesis %s".formatted(file("receipt.json"), genesis));
        stage.check(receipt.path("valid").asBoolean(), "the receipt verifies offline");
        return settled.path("id").asString();
    }

    private static String terms(Cast cast, String lien) {
        String transfer = "{\"type\": \"transfer\", \"from\": %d, \"to\": %d, \"amount\": \"%s\", \"asset\": \"%s\"}";
        Holder farmer = cast.farmer();
        return "[\n  "
                + String.join(
                        ",\n  ",
                        "{\"type\": \"release-hold\", \"hold\": \"%s\"}".formatted(lien),
                        transfer.formatted(farmer.wheat(), cast.mill().wheat(), "5000", WHEAT),
                        transfer.formatted(cast.mill().cash(), farmer.cash(), "31250.00", CASH),
                        transfer.formatted(farmer.cash(), cast.lender().cash(), "12000.00", CASH),
                        transfer.formatted(farmer.cash(), cast.fees(), "62.50", CASH))
                + "\n]\n";
    }

    private void checkBalances(Cast cast, String lien) {
        stage.check(
                has(cast.mill().wheat(), "5000.000") && has(cast.mill().cash(), "8750.00"),
                "the mill has the wheat, and $8,750.00 left");
        stage.check(
                has(cast.farmer().wheat(), "0.000") && has(cast.farmer().cash(), "19187.50"), "Dana has $19,187.50");
        stage.check(
                has(cast.lender().cash(), "12000.00") && has(cast.fees(), "62.50"),
                "the bank has its $12,000.00, and the exchange its $62.50");
        stage.check(stage.ask("hold show " + lien).path("state").asString().equals("released"), "the lien is released");
    }

    private void lie(Cast cast) throws InterruptedException {
        NodeId liar = network.genesis().execution().nodes().getLast();
        stage.act("An executor lies, and is caught", """
                The owner of %s runs doctored software. It signs false state roots with its real key, and gives
                clients false balances and receipts. Dana pays the mill $100 for trucking, and happens to ask only that node.""".formatted(liar));
        String payment = "transfer --from %d --to %d --amount 100.00 --asset %s"
                .formatted(cast.farmer().cash(), cast.mill().cash(), CASH);
        try (var turning = new FalseRootExecutor(network, liar)) {
            turning.begin();
            boolean caught = turning.awaitCaught();
            JsonNode doubted =
                    stage.run(ExitCode.UNKNOWN, "%s --executor %d --timeout 3".formatted(payment, liar.index()));
            stage.check(outcome(doubted).equals("unknown"), "her client believes none of it");
            JsonNode paid = stage.run(payment + " --id " + doubted.path("id").asString());
            stage.check(
                    outcome(paid).equals("settled") && has(cast.farmer().cash(), "19087.50"),
                    "with the others it settles, once");
            stage.check(caught, "the honest executors have caught it, and keep what it signed");
            showEvidence(liar);
        }
        stage.quote(liar + " is now honest again. The evidence against it stays.");
    }

    private void showEvidence(NodeId liar) {
        JsonNode item = stage.run("evidence export " + DemoShell.word(folder))
                .path("evidence")
                .valueStream()
                .filter(found -> found.path("accused").asString().equals(liar.toString()))
                .findFirst()
                .orElseThrow(() -> new DemoFailedException("no node keeps evidence against " + liar, false));
        stage.show("evidence check %s --genesis %s"
                .formatted(DemoShell.word(Path.of(item.path("file").asString())), genesis));
    }

    private void statement(Cast cast, String trade) throws IOException {
        stage.act("The statement verifies", """
                Dana's accountant gets her statement as CSV. It proves that every entry is true, and that none is left out.""");
        stage.show("statement " + cast.farmer().cash());
        stage.run("statement %d --out %s".formatted(cast.farmer().cash(), file("statement.csv")));
        JsonNode whole = stage.run("verify %s --genesis %s".formatted(file("statement.csv"), genesis));
        stage.check(whole.path("valid").asBoolean(), "it verifies with the genesis file alone");
        List<String> lines = Files.readAllLines(folder.resolve("statement.csv"));
        Files.write(
                folder.resolve("doctored.csv"),
                lines.stream().filter(line -> !line.contains("-62.50")).toList());
        JsonNode doctored =
                stage.run(ExitCode.REFUSED, "verify %s --genesis %s".formatted(file("doctored.csv"), genesis));
        stage.check(!doctored.path("valid").asBoolean(), "with the fee's line taken out, it does not");
        stage.say("The bank need not take Dana's word that it was paid, either.");
        stage.show(
                "receipt --account %d --id %s --out %s".formatted(cast.lender().cash(), trade, file("repaid.json")));
    }

    private boolean has(long account, String amount) {
        return stage.ask("account show " + account).path("balance").asString().equals(amount);
    }

    private BigDecimal issued(String asset) {
        return new BigDecimal(stage.ask("asset show " + asset).path("issued").asString());
    }

    private String file(String name) {
        return DemoShell.word(folder.resolve(name));
    }

    private static long opened(JsonNode answer) {
        return answer.at("/accounts/0").asLong();
    }

    private static String outcome(JsonNode answer) {
        return answer.path("outcome").asString();
    }
}
