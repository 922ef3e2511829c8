package granary.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import granary.gateway.access.AccessLog;
import granary.gateway.access.DiskReserve;
import io.javalin.Javalin;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResponseBodyTest {
    private static final String ROWS = "a,row\r\n".repeat(10_000);
    private static final List<String> CLOSING = List.of("HTTP/1.1\r\nConnection: close", "HTTP/1.0");
    private static final Pattern LENGTH = Pattern.compile("Content-Length: ([0-9]+)");

    private AccessLog log;
    private Javalin server;

    @BeforeEach
    void start(@TempDir Path dir) {
        log = new AccessLog(dir, AccessLog.MAX_FILE_BYTES);
        var admission = new RequestAdmission(
                NoTokens.authenticator(dir),
                new OriginPolicy(Set.of(), Set.of()),
                new ConnectionTable(8),
                log,
                new DiskReserve(() -> Long.MAX_VALUE),
                () -> 0);
        server = Javalin.create(javalin -> {
            new ErrorMapper().addTo(javalin, () -> Duration.ofSeconds(1));
            javalin.routes.get("/{kind}", admission.admit(RequestClass.PUBLIC, ResponseBodyTest::serve));
        });
        server.start("127.0.0.1", 0);
    }

    @AfterEach
    void stop() {
        server.stop();
        log.close();
    }

    @Test
    void noAnswerEndsOnlyWithItsConnection() throws IOException {
        for (String version : CLOSING) {
            for (String kind : List.of("short", "long", "streamed", "short-problem", "long-problem")) {
                assertThat(ending(kind, version)).as("%s by %s", kind, version).isEqualTo("whole");
            }
        }
    }

    @Test
    void anAnswerThatFailsHalfwayDoesNotLookWhole() throws IOException {
        for (String version : List.of("HTTP/1.1", CLOSING.getFirst(), CLOSING.getLast())) {
            for (String kind : List.of("timeout", "problem", "error")) {
                assertThat(ending(kind, version)).as("%s by %s", kind, version).isEqualTo("cut");
            }
        }
        assertThat(ending("feed", "HTTP/1.1")).isEqualTo("cut");
    }

    private static void serve(ApiCall call) throws IOException {
        switch (call.path("kind")) {
            case "short" -> call.answer(Json.object());
            case "long" -> call.answer(Json.object().put("rows", ROWS));
            case "streamed" -> call.stream("text/csv", out -> out.write(ROWS + "é"));
            case "short-problem" -> throw Problem.NOT_FOUND.because("none");
            case "long-problem" ->
                throw Problem.NOT_FOUND
                        .because("none")
                        .with("proof", Json.object().put("rows", ROWS));
            case "feed" -> {
                call.context().res().flushBuffer();
                throw Problem.UNANSWERED.because("too late");
            }
            default -> failHalfway(call);
        }
    }

    private static void failHalfway(ApiCall call) {
        call.stream("text/csv", out -> {
            out.write(ROWS);
            out.flush();
            if (call.context().res().isCommitted()) {
                switch (call.path("kind")) {
                    case "timeout" -> throw new IOException("idle timeout");
                    case "problem" -> throw Problem.UNANSWERED.because("too late");
                    default -> throw new AssertionError("as when memory runs out");
                }
            }
            out.write(ROWS);
        });
    }

    /** Says what a caller can tell from the framing alone. */
    private String ending(String kind, String version) throws IOException {
        try (var socket = new Socket("127.0.0.1", server.port())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream()
                    .write("GET /%s %s\r\nHost: localhost\r\n\r\n"
                            .formatted(kind, version)
                            .getBytes(US_ASCII));
            String[] parts = new String(socket.getInputStream().readAllBytes(), US_ASCII).split("\r\n\r\n", 2);
            if (parts[0].contains("Transfer-Encoding: chunked")) {
                return parts[1].endsWith("\r\n0\r\n\r\n") ? "whole" : "cut";
            }
            Matcher length = LENGTH.matcher(parts[0]);
            if (!length.find()) {
                return "unmarked";
            }
            return parts[1].length() == Integer.parseInt(length.group(1)) ? "whole" : "cut";
        }
    }
}
