package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How much work callers with no token can cause, since a load balancer's probe would queue behind it. */
class StrangersTest extends SilentLedgerFixture {
    private static final Pattern ANSWER = Pattern.compile("HTTP/1\\.1 \\d{3} ");

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"GET /openapi.json", "GET /granary.js", "GET /nothing", "GET /ready?nonsense"})
    void aStrangersConnectionGetsOnlyAFewAnswers(String request) throws IOException {
        assertThat(answersOn(pipeline(request, "", 60))).isEqualTo(16);
    }

    @Test
    void aCallerWithATokenKeepsItsConnection() throws IOException {
        assertThat(answersOn(pipeline("GET /v1/errors", "Authorization: Bearer " + token() + "\r\n", 60)))
                .isEqualTo(60);
    }

    /** A slow machine can only make the rate lower. */
    @Test
    void allStrangersTogetherGetTwoHundredAnswersASecond() throws IOException {
        restartWith("");
        long beganNanos = System.nanoTime();
        while (sockets.size() < 50) {
            pipeline("GET /v1/accounts/1", "", 10);
        }

        long answers = 0;
        for (Socket socket : sockets) {
            answers += answersOn(socket);
        }

        assertThat(answers)
                .isEqualTo(500)
                .isLessThanOrEqualTo(
                        1 + Duration.ofNanos(System.nanoTime() - beganNanos).toMillis() / 5);
    }

    /** A browser sends no token when it asks whether a page may send one, and behind a proxy all have one address. */
    @ParameterizedTest
    @CsvSource({"OPTIONS /v1/accounts/1, 204", "GET /ready/?nonsense, 400"})
    void strangersCannotHaveAPreflightOrAProbeRefused(String request, int expected) throws IOException {
        restartWith("origins = \"" + FRIEND + "\"\n");
        while (sockets.size() < 800) {
            pipeline("GET /nothing", "", 16);
        }

        while (sockets.size() < 900) {
            pipeline(request, "Origin: " + FRIEND + "\r\n", 1);
        }

        for (Socket socket : sockets.subList(800, 900)) {
            assertThat(status(socket)).startsWith("HTTP/1.1 " + expected);
        }
    }

    @Test
    void aConnectionGetsOnlyAFewPreflights() throws IOException {
        assertThat(answersOn(pipeline("OPTIONS /health", "Origin: " + FRIEND + "\r\n", 60)))
                .isEqualTo(16);
    }

    private Socket pipeline(String request, String headers, int count) throws IOException {
        String head = request + " HTTP/1.1\r\nHost: localhost\r\n" + headers;
        sockets.add(ask((head + "\r\n").repeat(count - 1) + head + "Connection: close"));
        return sockets.getLast();
    }

    private static long answersOn(Socket socket) throws IOException {
        return ANSWER.matcher(new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
                .results()
                .count();
    }
}
