package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import granary.runtime.disk.DiskFailedException;
import io.javalin.Javalin;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ErrorMapperTest {
    @Test
    void noErrorSaysThatARequestDidNothingOnceItHasBegunToSend(@TempDir Path dir)
            throws IOException, InterruptedException {
        var authenticator = NoTokens.authenticator(dir);
        Javalin server = Javalin.create(javalin -> {
            new ErrorMapper().addTo(javalin, () -> Duration.ofSeconds(1));
            javalin.routes.get("/{stage}/{problem}", context -> {
                RequestLogContext notes = RequestLogContext.of(context, authenticator);
                if (context.pathParam("stage").equals("sending")) {
                    notes.beginSending();
                }
                throw Problem.valueOf(context.pathParam("problem")).because("it was asked for");
            });
        });
        server.start("127.0.0.1", 0);

        try (var http = HttpClient.newHttpClient()) {
            for (Problem problem : Problem.values()) {
                RetryAdvice usual = problem.type().retry();
                assertThat(advice(http, server, "checking/" + problem)).isEqualTo(usual.toString());
                assertThat(advice(http, server, "sending/" + problem))
                        .isEqualTo(usual == RetryAdvice.CORRECTED ? "same" : usual.toString());
            }
        } finally {
            server.stop();
        }
    }

    @Test
    void aStoppingGatewayBlamesNeitherItselfNorItsJournal() throws IOException, InterruptedException {
        var errors = new ErrorMapper();
        Javalin server = Javalin.create(javalin -> {
            errors.addTo(javalin, () -> Duration.ofSeconds(1));
            javalin.routes.get("/journal", _ -> {
                throw new DiskFailedException("the journal has failed, or is closed", new IOException());
            });
            javalin.routes.get("/fault", _ -> {
                throw new IllegalStateException("it is closed");
            });
            javalin.routes.get("/jetty", context -> context.res().sendError(500));
        });
        server.start("127.0.0.1", 0);

        try (var http = HttpClient.newHttpClient()) {
            assertThat(codes(http, server)).containsExactly("journal-failed", "internal", "internal", "not-found");
            errors.beginStopping();
            assertThat(codes(http, server)).containsExactly("unanswered", "unanswered", "unanswered", "not-found");
        } finally {
            server.stop();
        }
    }

    private static List<String> codes(HttpClient http, Javalin server) throws IOException, InterruptedException {
        var codes = new ArrayList<String>();
        for (String path : List.of("journal", "fault", "jetty", "nothing")) {
            codes.add(problem(http, server, path).get("code").stringValue());
        }
        return codes;
    }

    private static String advice(HttpClient http, Javalin server, String path)
            throws IOException, InterruptedException {
        return problem(http, server, path).get("retry").stringValue();
    }

    private static JsonNode problem(HttpClient http, Javalin server, String path)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/" + path))
                .build();
        return Json.tree(
                http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
}
