package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import granary.gateway.access.Permission;
import granary.gateway.access.TokenGrant;
import granary.testkit.Slow;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What one caller's requests may hold, and for how long. */
@Slow
class GatewaySharingTest extends SilentLedgerFixture {
    private static final String LARGEST_BULK = "{\"transfers\": [" + (TRANSFER + ",").repeat(9_999) + TRANSFER + "]}";

    private final List<Socket> stalled = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : stalled) {
            socket.close();
        }
    }

    @Test
    void aCallerWithPlacesLeftIsRefusedMemoryThatAnotherStillGets() {
        String other = config.tokens().create("other", TokenGrant.unlimited(Permission.SIGN), Optional.empty());
        List<CompletableFuture<HttpResponse<String>>> bulks = IntStream.range(0, 7)
                .mapToObj(key ->
                        signed("/v1/transfers/bulk?wait=100", LARGEST_BULK).setHeader("Idempotency-Key", "bulk " + key))
                .map(request -> http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()))
                .toList();
        HttpResponse<String> first = bulks.stream()
                .reduce((one, another) -> one.applyToEither(another, answer -> answer))
                .orElseThrow()
                .join();

        assertThat(code(first)).isEqualTo("busy");
        assertThat(first.body()).contains("memory");
        assertThat(code(send(signed("/v1/transfers/bulk?wait=1", LARGEST_BULK)
                        .setHeader("Authorization", "Bearer " + other))))
                .isEqualTo("unanswered");
    }

    @Test
    void aCallerWithNoPlaceGetsTheNextOneThatOthersGiveBack() throws IOException {
        List<String> senders = IntStream.range(0, 8)
                .mapToObj(number -> config.tokens()
                        .create("sender-" + number, TokenGrant.unlimited(Permission.SIGN), Optional.empty()))
                .toList();
        for (String sender : senders) {
            holdAPlaceForFiles(sender, 3);
        }

        assertThat(code(send(signed("/v1/payment-files?wait=120", "<nonsense/>"))))
                .isEqualTo("bad-request");
    }

    @Test
    void aCallerThatIsOverItsShareCannotBeRefusedAsFastAsItAsks() throws IOException {
        for (int place = 0; place < 6; place++) {
            holdAPlaceForFiles(token(), 120);
        }
        long beganNanos = System.nanoTime();

        assertThat(code(send(signed("/v1/payment-files", "<nonsense/>")))).isEqualTo("busy");

        assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void manySmallBulksOfOneCallerAreServedAtOnce() {
        String bulk = "{\"transfers\": [" + (TRANSFER + ",").repeat(99) + TRANSFER + "]}";

        List<CompletableFuture<HttpResponse<String>>> bulks = IntStream.range(0, 64)
                .mapToObj(key -> signed("/v1/transfers/bulk?wait=2", bulk).setHeader("Idempotency-Key", "bulk " + key))
                .map(request -> http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()))
                .toList();

        assertThat(bulks.stream().map(answer -> code(answer.join()))).containsOnly("unanswered");
    }

    @Test
    void waitEndsARequestWhoseBodyNeverDoes() throws IOException {
        String head = "POST /v1/transactions?wait=1 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100";
        try (Socket endless = ask(head, "\r\n\r\n{")) {
            assertThat(status(endless)).contains(" 503 ");
        }
    }

    @Test
    void waitEndsARetryThatQueuesBehindItsFirstTry() {
        var slow = http.sendAsync(
                signed("/v1/transfers?wait=120", TRANSFER).build(), HttpResponse.BodyHandlers.ofString());

        String detail = "";
        while (!detail.contains("still being signed") && !slow.isDone()) {
            detail = send(signed("/v1/transfers?wait=1", TRANSFER)).body();
        }

        assertThat(slow).isNotDone();
    }

    /** The gateway asks for the body once the request has its place, and never gets it. */
    private void holdAPlaceForFiles(String token, int seconds) throws IOException {
        stalled.add(
                ask("POST /v1/payment-files?wait=" + seconds + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n"
                        + "Expect: 100-continue\r\nAuthorization: Bearer " + token));
        assertThat(status(stalled.getLast())).contains(" 100 ");
    }
}
