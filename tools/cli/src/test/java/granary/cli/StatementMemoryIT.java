package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What one token that cannot spend can make the gateway hold, within the limits of docs/gateway.md. */
class StatementMemoryIT extends GatewayFixture {
    private static final long PAYEE = 13;

    /** It is five times as long in XML, and its first character makes Java keep the whole statement as UTF-16. */
    private static final String REFERENCE = "€" + "&".repeat(137);

    private final List<Socket> slow = new ArrayList<>();
    private String token;

    /** Any member can send these to any account. */
    @BeforeAll
    void fillAStatement() {
        String transfer = "{'from': 12, 'to': %d, 'amount': '1', 'reference': '%s'}".formatted(PAYEE, REFERENCE);
        for (int round = 0; round < 5; round++) {
            gateway.signed(BULK + "?wait=120", bulk(4998, _ -> transfer)).ok();
        }
    }

    @BeforeEach
    void startAfresh() throws IOException {
        killAndStartAgain();
        Files.writeString(process.logFile(), "");
    }

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : slow) {
            socket.close();
        }
        slow.clear();
    }

    @Test
    void aTokenThatReadsCannotExhaustTheGatewaysHeap() throws IOException {
        useToken("reports");
        assertThat(statements(1)).as("one statement alone").containsExactly(200);

        stall(64, head("GET /v1/members/%d/feed".formatted(PAYEE), 0));
        stall(32, head("GET /v1/members/%d/entries".formatted(PAYEE), 0).repeat(10));

        survives(statements(4));
    }

    @Test
    void norCanAnotherBankWithItsTokenForARoute() throws IOException {
        useToken("bank-2 --may route --accounts " + PAYEE);
        assertThat(statements(1)).as("one statement alone").containsExactly(200);

        stall(128, allButTheLastByte("POST /v1/transactions", 64 << 10));
        stall(64, allButTheLastByte("POST /v1/routes/sign", 2 << 20));
        stall(32, allButTheLastByte("POST /v1/drafts", 1 << 20));
        survives(statements(4));

        // One token can no longer send 288 MiB of bodies that are within their limits, so two more make up the rest.
        for (String bank : List.of("bank-3", "bank-4")) {
            useToken(bank + " --may route --accounts " + PAYEE);
            stall(24, allButTheLastByte("POST /v1/routes/sign", 2 << 20));
            stall(12, allButTheLastByte("POST /v1/drafts", 1 << 20));
        }
        survives(statements(4));
    }

    /** Each of these statements is 62 MB long. */
    @Test
    void aStatementThatIsBeingWrittenIsNotHeldWhole() throws IOException {
        useToken("archive");
        stall(4, head("GET /v1/accounts/%d/statement?format=camt.053&wait=120".formatted(PAYEE), 0));
        for (Socket socket : slow) {
            assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
        }

        assertThat(liveBytes() >> 20).as("MiB that are live in the gateway").isLessThan(200);
    }

    private long liveBytes() throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String pid = Long.toString(process.process().orElseThrow().pid());
        try (BufferedReader histogram =
                new ProcessBuilder(jcmd, pid, "GC.class_histogram").start().inputReader(StandardCharsets.UTF_8)) {
            String total = histogram
                    .lines()
                    .filter(line -> line.startsWith("Total"))
                    .findFirst()
                    .orElseThrow();
            return Long.parseLong(total.substring(total.lastIndexOf(' ') + 1));
        }
    }

    private void survives(List<Integer> statuses) throws IOException {
        assertThat(Files.readString(process.logFile())).doesNotContain("OutOfMemoryError");
        assertThat(statuses).allMatch(status -> status == 200 || status == 429);
    }

    private void useToken(String options) {
        token = granary(network.dir(), ("gateway token create " + options).split(" "))
                .get("token")
                .stringValue();
    }

    /** Returns the statuses. A broken connection has 0. */
    private List<Integer> statements(int atOnce) {
        URI url = process.url().orElseThrow().resolve("/v1/accounts/" + PAYEE + "/statement?format=camt.053&wait=120");
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("Authorization", "Bearer " + token)
                .build();
        try (var http = HttpClient.newHttpClient()) {
            return Stream.generate(() -> http.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
                    .limit(atOnce)
                    .toList()
                    .stream()
                    .map(answer -> answer.thenApply(HttpResponse::statusCode)
                            .exceptionally(_ -> 0)
                            .join())
                    .toList();
        }
    }

    private String head(String request, int length) {
        return "%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(request, token, length);
    }

    private String allButTheLastByte(String request, int length) {
        return head(request, length) + " ".repeat(length - 1);
    }

    /** Sends the text on so many connections, and reads nothing. */
    private void stall(int connections, String text) throws IOException {
        URI url = process.url().orElseThrow();
        for (int count = 0; count < connections; count++) {
            var socket = new Socket();
            slow.add(socket);
            socket.setReceiveBufferSize(1024);
            socket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
            socket.getOutputStream().write(text.getBytes(StandardCharsets.US_ASCII));
        }
    }
}
