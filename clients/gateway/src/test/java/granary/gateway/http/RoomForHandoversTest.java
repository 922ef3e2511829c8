package granary.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import granary.gateway.access.AccessLog;
import granary.gateway.access.Authenticator;
import granary.gateway.access.DiskReserve;
import granary.gateway.access.OperatorToken;
import granary.gateway.access.Permission;
import granary.gateway.access.TokenStore;
import io.javalin.Javalin;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Receipts and drafts grow with each epoch, and the gateway's limits follow. */
class RoomForHandoversTest {
    @TempDir
    Path dir;

    @Test
    void aDraftMayBeLongerByItsHandovers() {
        assertThat(post(2 << 20, 2 << 20).statusCode()).isEqualTo(200);
    }

    @Test
    void aRequestIsChargedForTheHandoversBeforeItIsServed() {
        assertThat(post(1, 0).statusCode()).isEqualTo(200);
        assertThat(post(1, (int) MemoryCosts.BUDGET_BYTES / 2).body()).contains("busy");
    }

    private HttpResponse<String> post(int draftChars, int handoverChars) {
        try (var log = new AccessLog(dir, AccessLog.MAX_FILE_BYTES);
                var http = HttpClient.newHttpClient()) {
            var tokens = new TokenStore(dir.resolve("tokens"));
            var admission = new RequestAdmission(
                    new Authenticator(
                            new OperatorToken(dir.resolve("token"), tokens), tokens, new NoTokens(), Permission.READ),
                    new OriginPolicy(Set.of(), Set.of()),
                    new ConnectionTable(8),
                    log,
                    new DiskReserve(() -> Long.MAX_VALUE),
                    () -> handoverChars);
            Javalin server = Javalin.create(javalin -> {
                new ErrorMapper().addTo(javalin, () -> Duration.ofSeconds(1));
                javalin.routes.post(
                        "/",
                        admission.admit(
                                RequestClass.DRAFTING,
                                call -> call.answer(Json.object()
                                        .set(
                                                "draft",
                                                call.body(List.of("draft")).get("draft")))));
            });
            server.start("127.0.0.1", 0);
            try {
                HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port()))
                        .header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString("{\"draft\":\"" + "0".repeat(draftChars) + "\"}"))
                        .build();
                return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                        .join();
            } finally {
                server.stop();
            }
        }
    }
}
