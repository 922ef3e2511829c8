package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.statement.FeedPage;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Bulks of issues, holds and trades. Each test has accounts of its own. */
@Slow
class GatewayBulksIT extends GatewayFixture {
    private static final String KEYS = "/v1/keys/";

    @Test
    void issuesAndTradesEachRunOnceAndStandAlone() {
        long seller = issue("CORN@10", 0, 10, "1");
        long buyer = open("CORN@10", 3);
        String issues = transactions(300, _ -> issuing("CORN@10", seller, 2));
        JsonNode issued = send(gateway, "issues", issues).ok();
        assertThat(issued.get("settled").intValue()).isEqualTo(300);
        assertThat(send(gateway, "issues", issues).ok()).isEqualTo(issued);
        assertThat(gateway.balance(seller)).isEqualTo("601");

        JsonNode traded = gateway.signed(
                        OPERATIONS_BULK + "?proofs=true",
                        "trades",
                        transactions(
                                3,
                                place -> paying("CORN@10", seller, buyer, 100) + ", "
                                        + paying(11, 12, place == 1 ? 9_000_000 : 7)))
                .join()
                .ok();

        assertThat(outcomesIn(traded)).containsExactly("settled", "refused:insufficient-funds", "settled");
        assertThat(List.of(gateway.balance(buyer), gateway.balance(12))).containsExactly("200", "1000014");
        assertThat(gateway.get(KEYS + "trades").ok().get("outcome").asString()).isEqualTo("mixed");
        send(gateway, "trades", issues).problem("key-reused");
    }

    @Test
    void holdsArePlacedAndThenPostedOrReleased() {
        String placing =
                "{'type': 'place-hold', 'from': 20, 'to': 21, 'amount': '10', 'asset': 'UNIT@0', 'poster': 22, 'releaser': 23}";
        JsonNode placed = send(gateway, "holds", transactions(40, _ -> placing)).ok();
        IntFunction<String> hold = place -> "%s.%s.0"
                .formatted(
                        placed.get("results").get(place).get("origin").asString(),
                        placed.get("results").get(place).get("id").asString());

        JsonNode ended = send(
                        gateway,
                        "ends",
                        transactions(
                                40,
                                place -> (place < 30
                                                ? "{'type': 'post-hold', 'hold': '%s', 'amount': '10', 'asset': 'UNIT@0'}"
                                                : "{'type': 'release-hold', 'hold': '%s'}")
                                        .formatted(hold.apply(place))))
                .ok();

        assertThat(ended.get("settled").intValue()).isEqualTo(40);
        assertThat(List.of(gateway.balance(20), gateway.balance(21))).containsExactly("999700", "1000300");
    }

    @Test
    void afterOneMistakeNothingIsSentAndTheKeyStaysUnused() {
        for (String mistake : List.of(
                paying(30, 999_999_999, 1),
                "{'type': 'post-hold', 'hold': 'none', 'amount': '1'}",
                "{'type': 'open-account', 'member': 2, 'asset': 'UNIT@0', 'keys': ['%s']}".formatted(keyOf(7)))) {
            GatewayCaller.Reply reply =
                    send(gateway, "mistaken", transactions(2, place -> place == 0 ? paying(30, 31, 1) : mistake));
            assertThat(reply.status()).as(reply.text()).isBetween(400, 422);
            assertThat(reply.text()).contains("transactions[1]");
        }

        gateway.get(KEYS + "mistaken").problem("not-found");
        assertThat(gateway.balance(31)).isEqualTo("1000000");
    }

    @Test
    void aTokensRightsHoldForEachTransactionAndItsLimitsForAllTogether() {
        long holder = issue("OATS@10", 0, 55, "1");
        try (GatewayCaller capped = callerWith("capped --may pay --accounts 40 --ceiling UNIT@0=100");
                GatewayCaller daily = callerWith("daily --may pay --daily UNIT@0=100 --zone UTC");
                GatewayCaller issuer = callerWith("issuer --may issue --unlimited")) {
            send(capped, "above", transactions(2, _ -> paying(40, 41, 51))).problem("not-granted");
            send(capped, "foreign", transactions(2, place -> paying(40 + 2 * place, 41, 1)))
                    .problem("not-granted");
            send(daily, "issue", transactions(1, _ -> issuing("OATS@10", holder, 1)))
                    .problem("not-granted");
            send(issuer, "pay", transactions(1, _ -> paying(40, 41, 1))).problem("not-granted");

            send(capped, "within", transactions(2, _ -> paying(40, 41, 50))).ok();
            send(issuer, "oats", transactions(2, _ -> issuing("OATS@10", holder, 1)))
                    .ok();
            assertThat(outcomesIn(send(daily, "day", transactions(3, _ -> paying(42, 41, 40)))
                            .ok()))
                    .containsExactlyInAnyOrder("settled", "settled", "refused:over-limit");
        }

        assertThat(List.of(gateway.balance(41), gateway.balance(holder))).containsExactly("1000180", "3");
    }

    @Test
    void aTransactionThatCanNoLongerBeSignedStaysOpenAndTheOthersRunOnce() {
        String orders = transactions(2, place -> paying(50 + place, 52, 5));
        openWithoutPaying(gateway, OPERATIONS_BULK, "rekeyed", orders);
        gateway.operate("{'type': 'rekey', 'account': 50, 'keys': ['%s']}".formatted(keyOf(5000)))
                .ok();

        assertThat(send(gateway, "rekeyed", orders)
                        .problem("signer-unavailable")
                        .get("detail")
                        .asString())
                .contains("transactions[0]");
        gateway.delete(KEYS + "rekeyed").problem("key-used");

        assertThat(outcomesIn(send(gateway, "rekeyed", orders).ok())).containsExactly("cancelled", "settled");
        assertThat(gateway.balance(52)).isEqualTo("1000005");
    }

    /** B3382. */
    @Test
    void noBulkBeginsThatWouldTakeMoreThanIsLeftOfAPaymentOrAHold() {
        String placing =
                "{'type': 'place-hold', 'from': 70, 'to': 71, 'amount': '5', 'asset': 'UNIT@0', 'poster': 71, 'releaser': 71%s}";
        String hold =
                "70." + gateway.operate(placing.formatted("")).ok().get("id").stringValue() + ".0";
        gateway.operate(paying(70, 72, 5)).ok();
        String sequence = gateway.get("/v1/accounts/72/statement")
                .ok()
                .findValuesAsString("sequence")
                .getLast();
        IntFunction<String> returning =
                amount -> "{'type': 'return', 'from': 72, 'sequence': %s, 'amount': '%d', 'asset': 'UNIT@0'}"
                        .formatted(sequence, amount);
        IntFunction<String> posting = amount ->
                "{'type': 'post-hold', 'hold': '%s', 'amount': '%d', 'asset': 'UNIT@0'}".formatted(hold, amount);
        IntFunction<String> clearing = amount ->
                "{'type': 'clear', 'house': 71, 'asset': 'UNIT@0', 'positions': [{'account': 70, 'amount': '-%1$d', 'hold': '%2$s'}, {'account': 71, 'amount': '%1$d'}]}"
                        .formatted(amount, hold);
        String releasing = "{'type': 'release-hold', 'hold': '%s'}".formatted(hold);
        String sound = paying(70, 73, 1);
        gateway.operate(returning.apply(1) + ", " + posting.apply(1)).ok();

        Map.of(
                        List.of(sound, returning.apply(5)), "bad-amount",
                        List.of(returning.apply(2), returning.apply(3)), "bad-amount",
                        List.of(sound, posting.apply(5)), "bad-amount",
                        List.of(posting.apply(2), posting.apply(3)), "bad-amount",
                        List.of(sound, clearing.apply(5)), "bad-amount",
                        List.of(releasing, releasing), "unknown-hold",
                        List.of(posting.apply(4), releasing), "unknown-hold",
                        List.of(clearing.apply(1), clearing.apply(2)), "unknown-hold",
                        List.of(sound, placing.formatted(", 'expires': '2020-01-01T00:00:00Z'")), "bad-request",
                        List.of(sound, "{'type': 'set-status', 'account': 0, 'status': 'closed'}"), "bad-request")
                .forEach((rows, code) -> assertThat(send(gateway, "left", transactions(2, rows::get))
                                .problem(code)
                                .get("detail")
                                .asString())
                        .contains("transactions[1]"));

        List<String> mended = List.of(
                returning.apply(2),
                returning.apply(2),
                posting.apply(2),
                posting.apply(2),
                placing.formatted(", 'expires': '2999-01-01T00:00:00Z'"));
        assertThat(outcomesIn(
                        send(gateway, "left", transactions(5, mended::get)).ok()))
                .containsOnly("settled");
        assertThat(gateway.balance(73)).isEqualTo("1000000");
    }

    /** B3264. With a page of the feed for each return, reading alone took longer than this wait. */
    @Test
    void theLargestBulkOfReturnsSettles() {
        long cursor = gateway.get("/v1/members/16").ok().get("entries").longValue();
        gateway.signed(BULK + "?wait=120", bulk(10_000, place -> transfer(60, 61 + 45 * (place % 20), "1")))
                .ok();
        List<String> returns = new ArrayList<>();
        while (returns.size() < 10_000) {
            FeedPage page = client.feed(16, cursor + returns.size(), TIMEOUT).join();
            page.entries()
                    .forEach(paid -> returns.add("{'type': 'return', 'from': %d, 'sequence': %d}"
                            .formatted(paid.account(), paid.sequence())));
        }

        JsonNode returned = gateway.signed(OPERATIONS_BULK + "?wait=45", transactions(10_000, returns::get))
                .ok();

        assertThat(returned.get("settled").intValue()).isEqualTo(10_000);
        assertThat(gateway.balance(60)).isEqualTo("1000000");
    }

    private static GatewayCaller.Reply send(GatewayCaller caller, String key, String body) {
        return caller.signed(OPERATIONS_BULK, key, body).join();
    }

    private static String transactions(int count, IntFunction<String> operations) {
        return IntStream.range(0, count)
                .mapToObj(place -> "{'operations': [" + operations.apply(place) + "]}")
                .collect(Collectors.joining(", ", "{'transactions': [", "]}"))
                .replace('\'', '"');
    }

    private static String paying(long from, long to, long amount) {
        return paying("UNIT@0", from, to, amount);
    }

    private static String paying(String asset, long from, long to, long amount) {
        return "{'type': 'transfer', 'from': %d, 'to': %d, 'amount': '%d', 'asset': '%s'}"
                .formatted(from, to, amount, asset);
    }

    private static String issuing(String asset, long to, long amount) {
        return "{'type': 'issue', 'asset': '%s', 'to': %d, 'amount': '%d'}".formatted(asset, to, amount);
    }

    private static List<String> outcomesIn(JsonNode bulk) {
        return bulk.get("results")
                .valueStream()
                .map(each -> each.get("outcome").asString())
                .toList();
    }
}
