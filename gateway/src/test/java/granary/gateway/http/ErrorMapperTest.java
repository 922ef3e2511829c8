package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import granary.gateway.access.Authenticator;
import granary.gateway.access.Permission;
import granary.gateway.access.TokenStore;
import io.javalin.Javalin;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErrorMapperTest {
    @Test
    void noErrorSaysThatARequestDidNothingOnceItHasBegunToSend(@TempDir Path dir)
            throws IOException, InterruptedException {
        var authenticator = new Authenticator(new byte[32], new TokenStore(dir, dir), Permission.NONE);
        Javalin server = Javalin.create(javalin -> {
            new ErrorMapper().addTo(javalin);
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

    private static String advice(HttpClient http, Javalin server, String path)
            throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + "/" + path))
                .build();
        return Json.tree(
                        http.send(request, HttpResponse.BodyHandlers.ofString()).body())
                .get("retry")
                .stringValue();
    }
}
