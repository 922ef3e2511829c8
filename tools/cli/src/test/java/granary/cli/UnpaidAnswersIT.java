package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.keys.Claimant;
import granary.client.keys.KeyView;
import granary.client.keys.PaymentKeys;
import granary.gateway.keys.RequestNames;
import granary.protocol.genesis.NodeId;
import granary.protocol.keys.KeyLog;
import granary.protocol.transaction.TransactionId;
import granary.testkit.KnownBug;
import granary.testkit.Slow;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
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

    @Test
    void aMistakeUnderAnUnusedKeyIsToBeCorrected() {
        String order = transfer(14, 15, "5");
        try (GatewayCaller low = callerWith("small --may sign --ceiling UNIT@0=4")) {
            assertThat(retryIn(low.signed(TRANSFERS, "typo", order).join())).isEqualTo("corrected");
            assertThat(retryIn(low.signed(TRANSFERS, "typo", "{").join())).isEqualTo("corrected");
            // The unreadable body may have been a spoilt retry of this one.
            low.signed(TRANSFERS, "typo", transfer(14, 15, "4")).join().problem("unanswered");
            low.signed(TRANSFERS, "typo", transfer(14, 15, "4")).join().ok();
        }
    }

    /** B2032. */
    @Test
    void aBulkThatHasBegunIsNeverToBeCorrected() throws IOException {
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

    /** B2033. To a gateway with a slow clock, the id of a request that has paid looks as this one does. */
    @Test
    void aKeyIsLookedUpBeforeAnyClockJudgesItsRequest() {
        var ahead = TransactionId.at(System.currentTimeMillis() + 3_600_000, new SplittableRandom(1));
        String order = transfer(24, 25, "5").replace("}", ", 'id': '" + ahead + "'}");
        assertThat(retryIn(gateway.signed(TRANSFERS, "ahead", order).join())).isEqualTo("corrected");

        gateway.delete("/v1/keys/ahead").ok();

        gateway.signed(TRANSFERS, "ahead", order).join().problem("cancelled");
    }

    /** B2034. A try that was held up on its way looks the same as one that was sent after the answer. */
    @Test
    void aTryThatArrivesAfterItsCopyWasCalledAMistakePaysOnlyIfItsCallerSendsItAgain() {
        long payer = gateway.get("/v1/members/9").ok().get("next_account").longValue();
        String order = transfer(payer, 31, "1");
        gateway.signed(TRANSFERS, "late", order).join().problem("unknown-account");
        gateway.signed(TRANSFERS, transfer(30, open("UNIT@0", 9), "5")).ok();

        gateway.signed(TRANSFERS, "late", order).join().problem("unanswered");
        assertThat(gateway.balance(31)).isEqualTo("1000000");

        gateway.signed(TRANSFERS, "late", order).join().ok();
    }

    /** B2034. */
    @Test
    void noNumberOfAbandonedTriesPaysAfterAMistake() throws IOException {
        long payer = gateway.get("/v1/members/8").ok().get("next_account").longValue();
        String order = transfer(payer, 35, "1").replace('\'', '"');
        gateway.signed(TRANSFERS, "abandoned", order).join().problem("unknown-account");
        gateway.signed(TRANSFERS, transfer(34, open("UNIT@0", 8), "5")).ok();
        URI url = process.url().orElseThrow();
        String request = ("POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: abandoned\r\n"
                        + "Authorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s")
                .formatted(
                        Files.readString(network.dir().resolve("gateway/token")).strip(), order.length(), order);
        List<NodeId> executors = network.genesis().execution().nodes();

        for (int tries = 0; tries < 3; tries++) {
            try (var socket = new Socket(url.getHost(), url.getPort())) {
                // The gateway cannot read the payer's keys until the caller has gone.
                network.pause(executors);
                try {
                    socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
                    socket.shutdownOutput();
                } finally {
                    network.resume(executors);
                }
                assertThat(socket.getInputStream())
                        .asString(StandardCharsets.UTF_8)
                        .startsWith("HTTP/1.1 503");
            }
        }
        assertThat(gateway.balance(35)).isEqualTo("1000000");
    }

    /** The retry's amount was spoilt on its way, and the first try is delivered only after the answer. */
    @Test
    @KnownBug(value = "B2217", failsWith = "the held try")
    void aHeldTryDoesNotPayAfterAReadableButDifferentRetryWasCalledAMistake() {
        assertThat(retryIn(gateway.signed(TRANSFERS, "spoilt", transfer(40, 41, "1.5"))
                        .join()))
                .isEqualTo("corrected");

        GatewayCaller.Reply held =
                gateway.signed(TRANSFERS, "spoilt", transfer(40, 41, "15")).join();

        assertThat(held.status()).as("the held try").isNotIn(200, 202);
    }

    /** A proxy delivers two tries that their caller gave up before the answer, and waits for each. */
    @Test
    @KnownBug(value = "B2217", failsWith = "the second held try")
    void twoHeldTriesOnOpenConnectionsDoNotPayAfterAMistake() {
        long payer = gateway.get("/v1/members/7").ok().get("next_account").longValue();
        String order = transfer(payer, 43, "1");
        gateway.signed(TRANSFERS, "proxied", order).join().problem("unknown-account");
        gateway.signed(TRANSFERS, transfer(42, open("UNIT@0", 7), "5")).ok();

        gateway.signed(TRANSFERS, "proxied", order).join().problem("unanswered");
        GatewayCaller.Reply second = gateway.signed(TRANSFERS, "proxied", order).join();

        assertThat(second.status()).as("the second held try").isNotIn(200, 202);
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

        int member = network.genesis().members().size() - 1;
        var claimant = new Claimant(network.genesis(), member, network.keys().memberClient(member), KeyLog.REQUESTS);
        var names = new RequestNames(claimant.secret());
        try (PaymentKeys log = PaymentKeys.open(cache, client, claimant)) {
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

    private static String retryIn(GatewayCaller.Reply reply) {
        return reply.json().path("retry").asString(reply.text());
    }
}
