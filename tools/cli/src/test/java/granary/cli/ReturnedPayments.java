package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.backoffice.iso20022.MessageSchemas;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.xml.transform.stream.StreamSource;
import org.junit.jupiter.api.Test;
import org.xml.sax.SAXException;
import tools.jackson.databind.JsonNode;

/** Returns, through the command and the gateway. */
abstract class ReturnedPayments {
    private final Terminal granary;
    private final Path dir;

    ReturnedPayments(Terminal granary) {
        this.granary = granary;
        dir = granary.dir();
    }

    @Test
    void racingReturnsAddUpToThePaymentAndEveryFormOfStatementLinksThem() throws IOException, SAXException {
        String payment = "2811.%s.0"
                .formatted(granary.run("transfer --from 2811 --to 2812 --amount 10 --reference E2E-4711")
                        .done()
                        .get("id")
                        .asString());
        long sequence = lastSequence(2812);
        granary.run("transfer --from 2812 --to 2811 --amount 1 --reference %s", payment)
                .done();
        granary.run(
                        "return --from 2812 --sequence %d --amount 4 --asset UNIT@0 --reference damp --receipt ~/back.json",
                        sequence)
                .done();

        try (GatewayCaller gateway = GatewayCaller.of(dir)) {
            String order =
                    "{'operations': [{'type': 'return', 'from': 2812, 'sequence': %d, 'amount': '2', 'asset': 'UNIT@0'}]}"
                            .formatted(sequence);
            var racing = IntStream.range(0, 8)
                    .mapToObj(key -> gateway.signed("/v1/operations", "back-" + key, order))
                    .toList();
            List<GatewayCaller.Reply> refused = racing.stream()
                    .map(CompletableFuture::join)
                    .filter(reply -> reply.status() != 200)
                    .toList();

            assertThat(refused).hasSize(5).allSatisfy(reply -> reply.problem("refused:over-returned"));
            assertThat(gateway.balance(2811)).isEqualTo(Long.toString(Paying.OPENING + 1));
            assertThat(gateway.get("/v1/members/%d/entries?cursor=%d".formatted(2812 % 45, sequence))
                            .ok()
                            .findValuesAsString("returns"))
                    .hasSize(4)
                    .containsOnly(payment);
            assertThat(gateway.get("/v1/accounts/2811/statement").ok().findValuesAsString("returns"))
                    .hasSize(4)
                    .containsOnly(payment);
        }
        for (String kind : List.of("csv", "xml")) {
            granary.run("statement 2811 --out ~/returned.%s", kind).done();
        }
        granary.offline("verify ~/returned.csv --genesis ~/genesis.json").done();
        granary.offline("verify ~/back.json --genesis ~/genesis.json").done();
        assertThat(dir.resolve("returned.csv")).content().containsPattern(",return,.*," + payment + " damp,");
        String xml = Files.readString(dir.resolve("returned.xml"));
        MessageSchemas.of("camt.053.001.08").newValidator().validate(new StreamSource(new StringReader(xml)));
        assertThat(xml.lines().filter(line -> line.contains("<RtrInf><AddtlInf>" + payment)))
                .hasSize(4)
                .allMatch(line -> line.contains("<Cd>ICDT</Cd><SubFmlyCd>RRTN"))
                // B3225.
                .allMatch(line -> line.contains("<EndToEndId>E2E-4711<"))
                .anyMatch(line -> line.contains("<Ustrd>damp<"));
    }

    /** B3225. */
    @Test
    void aReturnHasTheIdOfAPaymentFromBeforeThePeriod() throws IOException {
        var sequences = new ArrayList<Long>();
        for (String id : List.of("E2E-1", "E2E-2")) {
            granary.run("transfer --from 2818 --to 2819 --amount 10 --reference %s", id)
                    .done();
            sequences.add(lastSequence(2819));
        }
        Instant after = Instant.parse(granary.run("statement 2819")
                        .done()
                        .findValuesAsString("time")
                        .getLast())
                .plusMillis(1);
        sequences.forEach(sequence ->
                granary.run("return --from 2819 --sequence %d", sequence).done());

        granary.run("statement 2818 --from %s --out ~/later.xml", after).done();
        try (GatewayCaller gateway = GatewayCaller.of(dir)) {
            String ofPayee = gateway.get("/v1/accounts/2819/statement?format=camt.053&from=" + after)
                    .text();
            for (String xml : List.of(Files.readString(dir.resolve("later.xml")), ofPayee)) {
                assertThat(xml.lines().filter(line -> line.startsWith("<Ntry>")))
                        .satisfiesExactly(
                                line -> assertThat(line).contains("RRTN", "<EndToEndId>E2E-1<"),
                                line -> assertThat(line).contains("RRTN", "<EndToEndId>E2E-2<"));
            }
        }
    }

    @Test
    void onlyAPaymentToTheAccountCanBeReturnedAndOnlyWithinATokensLimits() throws IOException {
        granary.run("transfer --from 2813 --to 2814 --amount 10").done();
        long sequence = lastSequence(2814);
        granary.run("return --from 2813 --sequence %d", lastSequence(2813)).wasBadInput("is no payment to account");
        granary.run("return --from %d --sequence %d", 2814 + 45, sequence).wasBadInput("has no entry");
        granary.run("return --from 2814 --sequence 999999999").wasBadInput("has no entry");
        granary.run("return --from 2814 --sequence %d --to 1", sequence).wasBadInput("is another payment");
        granary.run("return --from 2814 --sequence %d --reference %s", sequence, "x".repeat(81))
                .wasBadInput("at most 80 bytes");

        for (String limit : List.of("accounts 2813", "ceiling UNIT@0=9")) {
            String token = granary.offline("gateway token create by-%s --may pay --%s", limit.substring(0, 7), limit)
                    .done()
                    .get("token")
                    .asString();
            try (var limited = new GatewayCaller(GatewayCaller.urlOf(dir), token)) {
                limited.operate("{'type': 'return', 'from': 2814, 'sequence': %d}".formatted(sequence))
                        .problem("not-granted");
            }
        }
    }

    @Test
    void oneLegOfATradeIsReturnedByADraftOnceItsPayerIsNamed() throws IOException {
        try (GatewayCaller gateway = GatewayCaller.of(dir)) {
            gateway.operate(
                            "{'type': 'transfer', 'from': 2815, 'to': 2816, 'amount': '5', 'asset': 'UNIT@0'}",
                            "{'type': 'transfer', 'from': 2816, 'to': 2817, 'amount': '5', 'asset': 'UNIT@0'}")
                    .ok();
            String back = "return --from 2817 --sequence " + lastSequence(2817);

            granary.run(back).wasBadInput("by a route or in a trade", "account 2816");
            JsonNode written =
                    granary.run(back + " --to 2816 --draft ~/leg.json").done().get("operations");
            Files.writeString(dir.resolve("leg.terms"), written.toString());
            assertThat(granary.run("trade draft ~/leg.terms --out ~/leg2.json --until +1h")
                            .done()
                            .get("operations"))
                    .isEqualTo(written);
            granary.offline("trade sign ~/leg2.json --yes").done();
            granary.run("trade submit ~/leg2.json").done();

            granary.run(back + " --to 2816").wasRefused("over-returned");
            assertThat(gateway.balance(2817)).isEqualTo(Long.toString(Paying.OPENING));
        }
    }

    private long lastSequence(long account) {
        return granary.run("statement %d", account)
                .done()
                .findValues("sequence")
                .getLast()
                .asLong();
    }
}
