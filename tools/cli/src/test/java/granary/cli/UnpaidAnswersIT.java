package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.keys.Claimant;
import granary.client.keys.KeyView;
import granary.client.keys.KeyedNote;
import granary.client.keys.Note;
import granary.client.keys.PaymentKeys;
import granary.gateway.keys.KeyChain;
import granary.gateway.keys.RequestNames;
import granary.protocol.keys.Fingerprint;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.TransactionId;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** No answer says that nothing was paid unless the ledger proves it of the key. Each test has accounts of its own. */
@Slow
class UnpaidAnswersIT extends GatewayFixture {
    /** B2032. */
    @Test
    void noSpoiltRepeatOfASettledPaymentSaysThatNothingWasPaid() {
        String order = transfer(10, 11, "5");
        Map<String, String> bodies = Map.of(
                TRANSFERS,
                order,
                BULK,
                bulk(2, _ -> order),
                "/v1/operations",
                "{'operations': [%s]}".formatted(order.replace("{", "{'type': 'transfer', 'asset': 'UNIT@0', ")));
        try (var stranger = new GatewayCaller(process.url().orElseThrow().toString(), "mistyped");
                GatewayCaller reader = callerWith("reader");
                GatewayCaller narrow = callerWith("narrow --may sign --accounts 12")) {
            bodies.forEach((path, body) -> {
                gateway.signed(path, path, body).join().ok();

                assertThat(Stream.of(
                                        stranger.signed(path, path, body),
                                        reader.signed(path, path, body),
                                        narrow.signed(path, path, body),
                                        gateway.signed(path + "?wiat=5", path, body),
                                        gateway.signed(path, path + ", " + path, body),
                                        gateway.signed(path, path, body.substring(1)),
                                        gateway.signed(path, path, body.replace("amount", "amuont")),
                                        gateway.signed(path, path, body.replace("'5'", "'5.0'")))
                                .map(reply -> retryIn(reply.join())))
                        .as(path)
                        .containsOnly("look-up");
            });
        }
        assertThat(gateway.balance(11)).isEqualTo("1000020");
    }

    /** B2217. The last try may be an earlier one that a proxy has held up. */
    @Test
    void aMistakeSaysOnlyThatItSentNothingAndLeavesItsKeyUnused(@TempDir Path cache) {
        try (GatewayCaller low = callerWith("small --may sign --ceiling UNIT@0=4")) {
            for (String mistake : List.of(transfer(14, 15, "5"), transfer(14, 15, "0.4"), "{")) {
                GatewayCaller.Reply reply =
                        low.signed(TRANSFERS, "typo", mistake).join();
                assertThat(retryIn(reply)).isEqualTo("look-up");
                assertThat(reply.json().path("sent").toString()).isEqualTo("false");
            }
            try (PaymentKeys log = PaymentKeys.open(cache, client, claimant())) {
                assertThat(log.viewNow(PaymentKeys.within(TIMEOUT))
                                .find(chainOf("typo").link(0)))
                        .isEmpty();
            }
            low.signed(TRANSFERS, "typo", transfer(14, 15, "4")).join().ok();
        }
    }

    @Test
    void anErrorOfARequestThatHasSentDoesNotDenyIt() {
        JsonNode refusal =
                gateway.signed(TRANSFERS, transfer(16, 17, "999999999")).problem("refused:insufficient-funds");

        assertThat(refusal.has("sent")).isFalse();
    }

    /** B2217. */
    @Test
    void aHeldTryDoesNotPayOnceItsKeyHasBeenCancelled() {
        gateway.signed(TRANSFERS, "spoilt", transfer(40, 41, "1.5")).join().problem("wrong-scale");
        gateway.delete("/v1/keys/spoilt").ok();

        gateway.signed(TRANSFERS, "spoilt", transfer(40, 41, "15")).join().problem("cancelled");
        assertThat(gateway.balance(41)).isEqualTo("1000000");
    }

    @Test
    void theNotesThatRelease04WroteForMistakesLeaveAKeyToPayOnce(@TempDir Path cache) {
        try (PaymentKeys log = PaymentKeys.open(cache, client, claimant())) {
            var _ = log.write(
                    Stream.of(0, 1, 2)
                            .map(index -> new KeyedNote(
                                    chainOf("noted").link(index), new Fingerprint(index, 1), new Note.Rejected(0)))
                            .toList(),
                    PaymentKeys.within(TIMEOUT));
        }
        gateway.get("/v1/keys/noted").problem("not-found");

        gateway.signed(TRANSFERS, "noted", transfer(42, 43, "5")).join().ok();
        gateway.signed(TRANSFERS, "noted", transfer(42, 43, "5")).join().ok();
        assertThat(gateway.balance(43)).isEqualTo("1000005");
    }

    /** B2032. */
    @Test
    void aBulkThatHasBegunIsNeverCalledUnpaid() throws IOException {
        String orders = bulk(3, _ -> transfer(20, 21, "5"));
        openWithoutPaying(gateway, "begun", orders);

        try (GatewayCaller low = callerWith("low --may sign --ceiling UNIT@0=7")) {
            assertThat(retryIn(low.signed(BULK, "begun", orders).join())).isEqualTo("look-up");
        }
        Path routes = Files.writeString(network.dir().resolve("routes.json"), "[{");
        try {
            assertThat(retryIn(gateway.signed(BULK, "begun", orders).join())).isEqualTo("same");
        } finally {
            Files.delete(routes);
        }
        assertThat(gateway.signed(BULK, "begun", orders)
                        .join()
                        .ok()
                        .get("settled")
                        .intValue())
                .isEqualTo(3);
    }

    /** B2703. */
    @Test
    void noTransferOfABulkIsSentIfOneCanNeverSettle() {
        long closed = open("UNIT@0", 5);
        close(closed);
        long euros = issue("EUR@41", 2, 41, "1.00");

        Map.of(
                        transfer(50, 777_777, "5"), "unknown-account",
                        transfer(777_777, 50, "5"), "unknown-account",
                        transfer(50, 50, "5"), "bad-request",
                        transfer(50, euros, "5"), "wrong-asset",
                        transfer(50, closed, "5"), "account-closed",
                        transfer(closed, 50, "5"), "account-closed")
                .forEach((bad, code) -> assertThat(gateway.signed(
                                        BULK, bulk(2, place -> place == 0 ? transfer(50, 51, "5") : bad))
                                .problem(code)
                                .get("detail")
                                .stringValue())
                        .startsWith("transfers[1]: "));
        assertThat(gateway.balance(51)).isEqualTo("1000000");
    }

    @Test
    void aBulkThatHasBegunIsFinishedThoughAPayeeHasBeenClosedSince() {
        long payee = open("UNIT@0", 4);
        String orders = bulk(2, place -> transfer(52, place == 0 ? 53 : payee, "5"));
        openWithoutPaying(gateway, "closing", orders);
        close(payee);

        for (int tries = 0; tries < 2; tries++) {
            assertThat(gateway.signed(BULK, "closing", orders).join().ok().findValuesAsString("outcome"))
                    .containsExactly("settled", "refused:account-closed");
        }
        assertThat(gateway.balance(53)).isEqualTo("1000005");
    }

    /** B2033. To a gateway with a slow clock, the id of a request that has paid looks as this one does. */
    @Test
    void aKeyIsLookedUpBeforeAnyClockJudgesItsRequest() {
        var ahead = TransactionId.at(System.currentTimeMillis() + 3_600_000, new SplittableRandom(1));
        String order = transfer(24, 25, "5").replace("}", ", 'id': '" + ahead + "'}");
        assertThat(retryIn(gateway.signed(TRANSFERS, "ahead", order).join())).isEqualTo("look-up");

        gateway.delete("/v1/keys/ahead").ok();

        gateway.signed(TRANSFERS, "ahead", order).join().problem("cancelled");
    }

    /** B2221. If another gateway takes a number whose key is unused, the caller's id is used up by {@code already-exists}. */
    @ParameterizedTest
    @ValueSource(ints = {7, 8, 32})
    void everyNumberThatTheGatewayChoosesIsGuarded(int openings, @TempDir Path cache) {
        var id = TransactionId.at(System.currentTimeMillis(), new SplittableRandom(openings));
        String opening = "{'type': 'open-account', 'member': 6, 'asset': 'UNIT@0', 'keys': ['%s']}".formatted(keyOf(6));

        JsonNode opened = gateway.signed(
                        "/v1/operations",
                        "{'id': '%s', 'operations': %s}".formatted(id, Collections.nCopies(openings, opening)))
                .ok();

        var names = new RequestNames(claimant().secret());
        try (PaymentKeys log = PaymentKeys.open(cache, client, claimant())) {
            KeyView view = log.viewNow(PaymentKeys.within(TIMEOUT));
            assertThat(opened.get("accounts")
                            .valueStream()
                            .flatMap(number -> view.find(names.accountNumber(number.longValue())).stream()))
                    .as("the guarded numbers")
                    .hasSize(openings)
                    .allMatch(use -> use.transaction().id().equals(id)
                            || use.height() < opened.get("height").longValue());
        }
    }

    private void close(long account) {
        gateway.operate("{'type': 'set-status', 'account': %d, 'status': 'closed'}".formatted(account))
                .ok();
    }

    private Claimant claimant() {
        int member = network.genesis().members().size() - 1;
        return new Claimant(network.genesis(), member, network.keys().memberClient(member), KeyLog.REQUESTS);
    }

    private KeyChain chainOf(String key) {
        return new KeyChain(new RequestNames(claimant().secret()), key);
    }

    private static String retryIn(GatewayCaller.Reply reply) {
        return reply.json().path("retry").asString(reply.text());
    }
}
