package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import granary.runtime.disk.DiskFailedException;
import io.javalin.Javalin;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ErrorMapperTest {
    @Test
    void noErrorTellsAPayerThatNothingWasPaidWithoutAProof() throws IOException, InterruptedException {
        Javalin server = Javalin.create(javalin -> {
            new ErrorMapper().addTo(javalin, () -> Duration.ofSeconds(1));
            javalin.routes.before("/{problem}", context -> {
                throw Problem.valueOf(context.pathParam("problem")).because("it was asked for");
            });
        });
        server.start("127.0.0.1", 0);
        try (var http = HttpClient.newHttpClient()) {
            for (Problem problem : EnumSet.complementOf(EnumSet.of(Problem.BAD_IDEMPOTENCY_KEY))) {
                RetryAdvice usual = problem.type().retry();
                assertThat(advice(http, server, "GET", problem)).isEqualTo(usual.toString());
                assertThat(advice(http, server, "POST", problem))
                        .isIn(usual.saysUnpaid() ? List.of("same", "look-up") : List.of(usual.toString()));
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

    /** B2701. */
    @Test
    void anErrorOfJavaIsAnsweredAndEndsTheGatewayUnlessTheRequestCausedIt() throws IOException, InterruptedException {
        var errors = new ErrorMapper();
        Javalin server = Javalin.create(javalin -> {
            errors.addTo(javalin, () -> Duration.ofSeconds(1));
            javalin.routes.post("/deep", _ -> {
                throw new StackOverflowError();
            });
            javalin.routes.post("/missing", _ -> {
                throw new NoClassDefFoundError("java/net/http/HttpRequest");
            });
        });
        server.start("127.0.0.1", 0);

        try (var http = HttpClient.newHttpClient()) {
            assertThat(problem(http, server, "POST", "deep").path("code").asString())
                    .isEqualTo("internal");
            assertThat(errors.broken()).isNotDone();
            assertThat(problem(http, server, "POST", "missing").path("retry").asString())
                    .isEqualTo("same");
            assertThat(errors.broken()).failsWithin(Duration.ofSeconds(60));
        } finally {
            server.stop();
        }
    }

    private static List<String> codes(HttpClient http, Javalin server) throws IOException, InterruptedException {
        var codes = new ArrayList<String>();
        for (String path : List.of("journal", "fault", "jetty", "nothing")) {
            codes.add(problem(http, server, "GET", path).get("code").stringValue());
        }
        return codes;
    }

    private static String advice(HttpClient http, Javalin server, String method, Problem problem)
            throws IOException, InterruptedException {
        return problem(http, server, method, problem.name()).get("retry").stringValue();
    }

    private static JsonNode problem(HttpClient http, Javalin server, String method, String path)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/" + path))
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        return Json.tree(
                http.send(request, HttpResponse.BodyHandlers.ofString()).body());
    }
}
