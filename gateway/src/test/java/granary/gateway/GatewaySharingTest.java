package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import granary.gateway.access.Permission;
import granary.gateway.access.TokenGrant;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What one caller's requests may hold, and for how long. */
class GatewaySharingTest extends SilentLedgerFixture {
    private static final String LARGEST_BULK = "{\"transfers\": [" + (TRANSFER + ",").repeat(9_999) + TRANSFER + "]}";

    @Test
    void aCallerWithPlacesLeftIsRefusedMemoryThatAnotherStillGets() {
        String other = config.tokens().create("other", TokenGrant.unlimited(Permission.SIGN), Optional.empty());
        List<CompletableFuture<HttpResponse<String>>> bulks = IntStream.range(0, 5)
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
        var stalled = new ArrayList<Socket>();
        try {
            while (stalled.size() < 8) {
                String token = config.tokens()
                        .create("sender-" + stalled.size(), TokenGrant.unlimited(Permission.SIGN), Optional.empty());
                stalled.add(ask("POST /v1/payment-files?wait=3 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n"
                        + "Expect: 100-continue\r\nAuthorization: Bearer " + token));
                assertThat(status(stalled.getLast())).as("it has a place").contains(" 100 ");
            }

            assertThat(code(send(signed("/v1/payment-files?wait=120", "<nonsense/>"))))
                    .isEqualTo("bad-request");
        } finally {
            for (Socket socket : stalled) {
                socket.close();
            }
        }
    }

    @Test
    void waitEndsARequestWhoseBodyNeverDoes() throws IOException {
        String head = "POST /v1/transactions?wait=1 HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100";
        try (Socket stalled = ask(head, "\r\n\r\n{")) {
            assertThat(status(stalled)).contains(" 503 ");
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
}
