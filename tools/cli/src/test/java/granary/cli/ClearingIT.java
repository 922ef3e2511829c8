package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.client.answer.Answer;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.transaction.HoldId;
import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Clears net positions through the commands and the gateway, on a network of real processes. */
class ClearingIT extends GatewayFixture {
    private static final String USD = "USD@1";

    @Test
    void aDayWithOneDefaulterSettlesOnceFromTheExchangesFund() throws IOException {
        var granary = new Terminal(network.dir());
        long fund = issue(USD, 2, 1, "1000.00");
        long house = open(USD, 3);
        long buyer = open(USD, 4);
        long seller = open(USD, 5);
        granary.run("asset issue %s --to %d --amount 30.00", USD, buyer).done();
        cover(granary, buyer, house, "30.00");
        String trades =
                "from,to,amount,asset\n%1$d,%2$d,100.00,USD@1\n%2$d,%1$d,60.00,USD@1\n".formatted(buyer, seller);
        Files.writeString(network.dir().resolve("day.csv"), trades);
        String draft = "clearing draft ~/day.csv --house " + house + " --out ~/";

        assertThat(granary.run(draft + "day.json").json(ExitCode.REFUSED).get("short"))
                .singleElement()
                .matches(each -> each.get("account").longValue() == buyer)
                .matches(each -> each.get("short_by").asString().equals("10.00"));

        cover(granary, fund, house, "500.00");
        Files.writeString(network.dir().resolve("day.csv"), trades + "%d,%d,10.00,USD@1\n".formatted(fund, buyer));
        for (String file : List.of("early.json", "day.json", "copy.json")) {
            granary.run(draft + file + " --until +1h").done();
            granary.offline("trade sign ~/%s --yes", file).done();
        }
        granary.run("account freeze %d", house).done();
        JsonNode refusal = granary.run("trade submit ~/early.json --receipt ~/refusal.json")
                .json(ExitCode.REFUSED);
        for (JsonNode shown : List.of(
                refusal,
                granary.offline("verify ~/refusal.json --genesis ~/genesis.json")
                        .done())) {
            assertThat(shown.get("step").intValue()).isZero();
            assertThat(shown.get("account").longValue()).isEqualTo(house);
        }
        granary.run("account thaw %d", house).done();
        JsonNode settled = granary.run("trade submit ~/day.json").done();

        assertThat(granary.run("trade submit ~/day.json").done()).isEqualTo(settled);
        granary.run("trade submit ~/copy.json").wasRefused("hold-spent");
        assertThat(LongStream.of(fund, house, buyer, seller).mapToObj(gateway::balance))
                .containsExactly("990.00", "0.00", "0.00", "40.00");
        assertThat(gateway.get("/v1/accounts/" + fund + "/statement").ok().findValuesAsString("kind"))
                .contains("clearing");
        assertThat(gateway.get("/v1/accounts/" + fund + "/statement?format=camt.053")
                        .text())
                .containsPattern(">10.00</Amt><CdtDbtInd>DBIT</CdtDbtInd>.*<Cd>clearing</Cd>");
    }

    @Test
    void aRefusalNamesTheDebtorThatItsIssuerHasFrozen() throws IOException {
        var granary = new Terminal(network.dir());
        gateway.operate(
                        "{'type': 'define-asset', 'asset': 'CHF@1', 'currency': 'francs', 'scale': 2, 'issuer': 1, 'powers': ['freeze']}")
                .ok();
        long house = open("CHF@1", 3);
        long debtor = open("CHF@1", 4);
        long creditor = open("CHF@1", 5);
        gateway.operate(
                        ("{'type': 'issue', 'to': %1$d, 'amount': '2.00', 'asset': 'CHF@1'}, {'type': 'place-hold', 'from': %1$d,"
                                        + " 'to': %2$d, 'poster': %2$d, 'releaser': %2$d, 'amount': '2.00', 'asset': 'CHF@1'}")
                                .formatted(debtor, house))
                .ok();
        Files.writeString(
                network.dir().resolve("francs.csv"),
                "from,to,amount,asset\n%d,%d,1.00,CHF@1\n".formatted(debtor, creditor));
        granary.run("clearing draft ~/francs.csv --house %d --out ~/francs.json --until +1h", house)
                .done();
        granary.offline("trade sign ~/francs.json --yes").done();
        granary.run("account freeze %d --as-issuer", debtor).done();

        JsonNode refusal = granary.run("trade submit ~/francs.json --receipt ~/frozen.json")
                .json(ExitCode.REFUSED);

        assertThat(List.of(
                        refusal,
                        granary.offline("verify ~/frozen.json --genesis ~/genesis.json")
                                .done()))
                .allSatisfy(shown -> {
                    assertThat(shown.toString()).contains("frozen-by-issuer");
                    assertThat(shown.get("step").intValue()).isZero();
                    assertThat(shown.get("account").longValue()).isEqualTo(debtor);
                });
    }

    @Test
    void aDraftNamesEveryAccountThatIsMissingOrHoldsAnotherAsset() throws IOException {
        var granary = new Terminal(network.dir());
        long debtor = issue("EUR@1", 6, 1, "10.00");
        long house = open("EUR@1", 7);
        granary.run(
                        "hold place --from %d --to %2$d --poster %2$d --releaser %2$d --amount 2.00 --asset EUR@1",
                        debtor, house)
                .done();
        Files.writeString(
                network.dir().resolve("wrong.csv"),
                "from,to,amount,asset\n%1$d,99999999,1.00,EUR@1\n%1$d,9,1.00,EUR@1\n".formatted(debtor));

        granary.run("clearing draft ~/wrong.csv --house %d --out ~/wrong.json", house)
                .wasBadInput("line 2: there is no account 99999999", "line 3: account 9 holds UNIT@0, not EUR@1");

        assertThat(network.dir().resolve("wrong.json")).doesNotExist();
    }

    @Test
    void theGatewayClearsAThousandPositionsAndNamesTheOneThatIsShort() {
        List<HoldId> holds =
                LongStream.range(1, 1000)
                        .mapToObj(debtor -> client.submit(holdOfFive(debtor), TIMEOUT))
                        .toList()
                        .stream()
                        .map(placing -> HoldId.of(((Answer.Settled) placing.join()).key(), 0))
                        .toList();

        JsonNode refusal = gateway.operate(clearing(holds, 6))
                .problem("refused:insufficient-funds")
                .get("result");
        assertThat(List.of(refusal, refusal.get("receipt")))
                .allMatch(shown -> shown.get("step").intValue() == 0
                        && shown.get("account").longValue() == 999);
        try (GatewayCaller limited = callerWith("limited --may pay --accounts 0")) {
            limited.operate(clearing(holds, 5)).problem("not-granted");
        }
        String body = "{'operations': [" + clearing(holds, 5) + "]}";
        JsonNode settled =
                gateway.signed("/v1/operations", "day-1", body).join().ok();

        assertThat(gist(gateway.signed("/v1/operations", "day-1", body).join().ok()))
                .isEqualTo(gist(settled));
        assertThat(gist(gateway.post("/v1/transactions", "{'transaction': %s}".formatted(settled.get("transaction")))
                        .ok()))
                .isEqualTo(gist(settled));
        assertThat(gateway.balance(0)).isEqualTo(Long.toString(OPENING + 998 + 5));
    }

    @Test
    void aCommandLooksUpTheAccountThatOnlyAHoldNames() {
        var granary = new Terminal(network.dir());
        String hold = granary.run("hold place --from 7 --to 8 --amount 5 --asset UNIT@0 --poster 8 --releaser 8")
                .done()
                .at("/holds/0")
                .asString();

        JsonNode refusal = granary.run("hold post %s --amount 6", hold).json(ExitCode.REFUSED);

        assertThat(refusal.get("role").asString()).isEqualTo("payer");
        assertThat(refusal.get("account").longValue()).isEqualTo(7);
    }

    private static void cover(Terminal granary, long debtor, long house, String amount) {
        granary.run(
                        "hold place --from %d --to %2$d --poster %2$d --releaser %2$d --amount %3$s --asset USD@1",
                        debtor, house, amount)
                .done();
    }

    private Transaction holdOfFive(long debtor) {
        Signer signer = network.keys().account(debtor);
        var body = new TransactionBody(
                TransactionBody.networkTag(network.genesis()),
                TransactionId.at(System.currentTimeMillis(), new SplittableRandom(debtor)),
                debtor,
                List.of(signer.publicKey()),
                List.of(new Operation.PlaceHold(debtor, 0, 5, 0, 0, Operation.PlaceHold.NEVER)),
                Bytes.EMPTY);
        return Transaction.signAlone(network.genesis(), body, signer);
    }

    /** Account 0 is the house and the one creditor. Every other account owes 1, except the last. */
    private static String clearing(List<HoldId> holds, long owedByLast) {
        return holds.stream()
                .map(hold -> "{'account': %d, 'amount': '-%d', 'hold': '%s'}"
                        .formatted(hold.origin(), hold.origin() == 999 ? owedByLast : 1, hold))
                .collect(Collectors.joining(
                        ", ",
                        "{'type': 'clear', 'house': 0, 'asset': 'UNIT@0', 'positions': [",
                        ", {'account': 0, 'amount': '%d'}]}".formatted(998 + owedByLast)));
    }
}
