package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testkit.Slow;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a load balancer, which has no token, is told. This ledger is silent, so the true answer is 503. */
@Slow
class ReadinessTest extends SilentLedgerFixture {
    /** This is more than the callers without a token may have in progress. */
    private static final int STRANGERS = 300;

    private final List<Socket> sockets = new ArrayList<>();

    @BeforeEach
    void closeReading() throws IOException {
        restartWith("");
    }

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void aStrangerWhoNeverReadsCannotTakeTheProbesPlace() throws IOException {
        while (sockets.size() < STRANGERS) {
            sockets.add(askAndNeverRead());
        }
        while (send(request("/v1/errors")).statusCode() != 429) {
            Thread.onSpinWait();
        }

        assertThat(send(request("/ready")).statusCode()).isEqualTo(503);
    }

    @Test
    void probesDoNotTakeEachOthersPlaces() throws IOException {
        while (sockets.size() < STRANGERS) {
            sockets.add(ask("GET /ready HTTP/1.1\r\nHost: localhost"));
        }

        for (Socket probe : sockets) {
            assertThat(status(probe)).contains(" 503 ");
        }
    }

    @Test
    void headGetsTheStatusThatGetWouldOnEveryRoute() {
        assertThat(statusOfHead(request("/ready"))).isEqualTo(503);
        assertThat(statusOfHead(request("/openapi.json"))).isEqualTo(200);
        assertThat(gateway.served())
                .filteredOn(route -> route.startsWith("GET ") && !route.matches("GET /(ready|openapi.json|v1/errors)"))
                .isNotEmpty()
                .allMatch(route -> statusOfHead(request(route.substring(4).replaceAll("\\{\\w+}", "0"))) == 401);
        assertThat(statusOfHead(request("/v1/members/0/feed").header("Authorization", "Bearer " + token())))
                .isEqualTo(405);
    }

    @Test
    void noOtherMethodIsToldThatTheGatewayIsReady() {
        assertThat(List.of("OPTIONS", "POST", "PUT", "DELETE", "TRACE", "PROBE"))
                .allMatch(method -> statusOf(method, request("/ready")) >= 400);
    }

    private int statusOfHead(HttpRequest.Builder request) {
        return statusOf("HEAD", request);
    }

    private int statusOf(String method, HttpRequest.Builder request) {
        return send(request.method(method, HttpRequest.BodyPublishers.noBody())).statusCode();
    }

    private Socket askAndNeverRead() throws IOException {
        var socket = new Socket();
        socket.setReceiveBufferSize(1024);
        socket.connect(new InetSocketAddress("127.0.0.1", gateway.port()));
        String head = "GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n";
        socket.getOutputStream().write(head.repeat(200).getBytes(StandardCharsets.US_ASCII));
        return socket;
    }
}
