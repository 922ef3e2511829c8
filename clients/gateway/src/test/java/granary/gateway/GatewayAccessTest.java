package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.gateway.access.Permission;
import granary.gateway.access.TokenGrant;
import granary.gateway.http.Json;
import granary.testkit.Slow;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Who is let in by a gateway with no settings, how many of them at once, and what is logged. */
@Slow
class GatewayAccessTest extends SilentLedgerFixture {
    private static final String READ = "/v1/accounts/0?wait=0";

    @BeforeEach
    void closeReading() throws IOException {
        restartWith("");
    }

    @Test
    void everyRouteNeedsExactlyTheRightThatItsDescriptionNames() {
        var tokens = Stream.of(Permission.values())
                .map(right -> right == Permission.NONE ? "" : create(right.toString(), TokenGrant.unlimited(right)))
                .toList();
        described().forEach((route, operation) -> {
            List<String> anyOf = operation.get("security").findValues("token").stream()
                    .map(rights -> rights.get(0).stringValue())
                    .toList();
            for (Permission right : Permission.values()) {
                boolean enough = anyOf.isEmpty()
                        || right == Permission.SIGN
                        || anyOf.contains(right.toString())
                        || (anyOf.contains("read") && right != Permission.NONE)
                        || (anyOf.contains("send") && right.signs());
                // No route knows this parameter, so whoever is let in is told so at once.
                assertThat(code(send(to(route, "?x=1", tokens.get(right.ordinal())))))
                        .as("%s with the right %s", route, right)
                        .isEqualTo(enough ? "bad-request" : right == Permission.NONE ? "no-token" : "not-granted");
            }
        });
        assertThat(described().entrySet().stream()
                        .filter(route -> route.getValue().get("security").isEmpty())
                        .map(Map.Entry::getKey))
                .containsExactly("GET /openapi.json", "GET /ready", "GET /v1/errors");
    }

    @Test
    void aTokenForOneAccountIsRefusedByEveryRouteThatWouldShowAnother() {
        String token = create("customer", new TokenGrant(Set.of(Permission.READ), Set.of(7L), Map.of()));
        var served = new TreeSet<String>();
        described().forEach((route, operation) -> {
            boolean waits = operation.path("parameters").toString().contains("parameters/wait");
            if (route.startsWith("GET /v1/") || route.equals("GET /metrics")) {
                if (send(to(route, waits ? "?wait=1" : "", token)).statusCode() != 403) {
                    served.add(route.substring("GET /v1/".length()));
                }
            }
        });

        assertThat(served)
                .containsExactlyInAnyOrder(
                        "genesis",
                        "handovers",
                        "tip",
                        "errors",
                        "token",
                        "assets",
                        "assets/{id}",
                        "holds/{id}",
                        "keys",
                        "keys/{key}",
                        "members/{member}",
                        "tickets/{name}",
                        "payment-files/{message_id}",
                        "transactions/{origin}/{id}/{bodyHash}");
        assertThat(code(send(with(token, "/v1/accounts/7?wait=1")))).isEqualTo("unanswered");
    }

    @Test
    void aGatewayThatCannotKnowThePresentEpochListsNoHandovers() throws IOException {
        restartWith("reading = \"open\"");

        assertThat(code(send(request("/v1/handovers")))).isEqualTo("unanswered");
    }

    @Test
    void aTokenEndsWhenItIsRevokedOrExpiresOrItsFileIsDamagedAndItsNameIsNotUsedAgain() throws IOException {
        String revoked = create("revoked", TokenGrant.unlimited(Permission.READ));
        String damaged = create("damaged", new TokenGrant(Set.of(Permission.READ), Set.of(0L), Map.of()));
        String kept = config.tokens()
                .create(
                        "kept",
                        TokenGrant.unlimited(Permission.READ),
                        Optional.of(Instant.now().plusSeconds(600)));
        String expired =
                config.tokens().create("expired", TokenGrant.unlimited(Permission.READ), Optional.of(Instant.now()));
        assertThat(Stream.of(revoked, damaged, kept).map(this::isLetIn)).containsOnly(true);

        config.tokens().revoke("revoked");
        Path file = config.tokens().folder().resolve("damaged.json");
        Files.writeString(file, Files.readString(file).replace("accounts", "acounts"));

        String forged = kept.substring(0, kept.length() - 64) + "0".repeat(64);
        String renamed = revoked.replace("_revoked_", "_kept_");
        assertThat(Stream.of(revoked, damaged, expired, forged, renamed).map(this::isLetIn))
                .containsOnly(false);
        restartWith("");
        assertThat(Stream.of(revoked, kept).map(this::isLetIn)).containsExactly(false, true);
        for (String name : List.of("revoked", "operator", "anonymous", "../token")) {
            assertThatThrownBy(() -> create(name, TokenGrant.unlimited(Permission.SIGN)))
                    .hasMessageContaining("name");
        }
    }

    @Test
    void revokingATokenEndsItsStream() {
        String token = create("follower", TokenGrant.unlimited(Permission.READ));
        var stream = http.sendAsync(with(token, "/v1/members/0/feed").build(), HttpResponse.BodyHandlers.ofLines())
                .join();
        assertThat(stream.statusCode()).isEqualTo(200);

        config.tokens().revoke("follower");

        assertThat(stream.body().limit(10).toList()).hasSizeLessThan(10);
    }

    @Test
    void oneCallerCannotTakeAllThePlacesOfAKind() {
        String greedy = create("greedy", TokenGrant.unlimited(Permission.READ));
        String modest = create("modest", TokenGrant.unlimited(Permission.READ));
        var refused = new CountDownLatch(6);
        List<CompletableFuture<Void>> flood = IntStream.range(0, 10)
                .mapToObj(_ -> http.sendAsync(
                                with(greedy, "/v1/accounts/0/statement?wait=100")
                                        .build(),
                                HttpResponse.BodyHandlers.ofString())
                        .thenAccept(answer -> {
                            if (code(answer).equals("busy")) {
                                refused.countDown();
                            }
                        }))
                .toList();
        await(() -> refused.getCount() == 0);

        assertThat(code(send(with(modest, "/v1/accounts/0/statement?wait=1")))).isEqualTo("unanswered");
        assertThat(flood).filteredOn(request -> !request.isDone()).hasSize(4);
    }

    @Test
    void aFloodOfConnectionsCostsOnlyTheFloodersOwn() throws IOException {
        gateway.close();
        gateway = startWith(8);
        String head = "GET /v1/errors?x=1 HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token();
        var flood = new ArrayList<Socket>();
        try (Socket known = ask(head);
                Socket elsewhere = new Socket(
                        InetAddress.getLoopbackAddress(), gateway.port(), InetAddress.ofLiteral("127.0.0.2"), 0)) {
            readAnswer(known);
            while (flood.size() < 100) {
                flood.add(ask("GET /v1/errors HTTP/1.1\r\nX-Never-Ends: ", ""));
            }
            await(() -> flood.stream().filter(GatewayAccessTest::isOpen).count() == 8 - 2);

            assertThat(statusFor(head)).contains("400");
            for (Socket spared : List.of(known, elsewhere)) {
                spared.getOutputStream().write((head + "\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
                assertThat(readAnswer(spared)).contains("bad-request");
            }
        } finally {
            for (Socket socket : flood) {
                socket.close();
            }
        }
    }

    @Test
    void theLogAndTheMetricsSayWhoAskedForWhatAndNoFileHoldsAToken() throws IOException {
        String token = create("payroll", TokenGrant.unlimited(Permission.READ));
        send(with(token, "/v1/accounts/1?wait=1"));
        send(to("POST /v1/transfers", "", token).header("Idempotency-Key", "invoice \"7\""));
        send(request("/v1/errors?access_token=" + token));
        config.tokens().revoke("payroll");
        send(with(token, "/v1/accounts/2"));

        await(() -> logged("payroll").size() == 2 && logged("anonymous").size() == 2);
        assertThat(logged("payroll"))
                .containsExactlyInAnyOrder(
                        "127.0.0.1 GET /v1/accounts/1 wait=1 503 unanswered",
                        "127.0.0.1 POST /v1/transfers invoice \"7\" 403 not-granted");
        assertThat(logged("anonymous"))
                .containsExactlyInAnyOrder(
                        "127.0.0.1 GET /v1/errors 400 bad-request",
                        "127.0.0.1 GET /v1/accounts/2 payroll 401 no-token");
        assertThat(send(with(token(), "/metrics")).body())
                .contains(
                        "requests_total{caller=\"payroll\",lane=\"signing\",result=\"not-granted\",status=\"403\"} 1",
                        "request_seconds_bucket{lane=\"reading\",le=\"0.5\"} 0",
                        "request_seconds_count{lane=\"reading\"} 1",
                        "granary_gateway_ready 0");
        try (Stream<Path> files = Files.walk(config.data())) {
            assertThat(files.filter(file -> file.toString().matches(".*\\.jsonl?")))
                    .hasSizeGreaterThan(2)
                    .allSatisfy(
                            file -> assertThat(file).content().doesNotContain(token.substring(token.length() - 16)));
        }
    }

    @Test
    void aGatewayThatCannotReachTheLedgerIsNotReady() {
        assertThat(send(request("/ready")).statusCode()).isEqualTo(503);
    }

    private String create(String name, TokenGrant grant) {
        return config.tokens().create(name, grant, Optional.empty());
    }

    private boolean isLetIn(String token) {
        return send(with(token, READ)).statusCode() != 401;
    }

    private HttpRequest.Builder with(String token, String path) {
        return request(path).header("Authorization", "Bearer " + token);
    }

    private HttpRequest.Builder to(String route, String query, String token) {
        String path = route.substring(route.indexOf('/')).replaceAll("\\{\\w+}", "0");
        return with(token, path + query)
                .method(route.substring(0, route.indexOf(' ')), HttpRequest.BodyPublishers.noBody());
    }

    private List<String> logged(String caller) {
        try {
            return Files.readAllLines(config.accessLog().resolve("requests/" + caller + ".jsonl")).stream()
                    .map(Json::tree)
                    .map(line -> Stream.of(
                                    "address", "method", "path", "query", "key", "refused_token", "status", "result")
                            .filter(line::has)
                            .map(line::get)
                            .map(JsonNode::asString)
                            .collect(Collectors.joining(" ")))
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }

    private static boolean isOpen(Socket silent) {
        try {
            silent.setSoTimeout(1);
            return silent.getInputStream().read() != -1;
        } catch (IOException e) {
            return e instanceof SocketTimeoutException;
        }
    }

    /** Reads a problem, which ends with its only closing brace. */
    private static String readAnswer(Socket socket) throws IOException {
        var answer = new StringBuilder();
        for (int next = socket.getInputStream().read();
                next != -1;
                next = socket.getInputStream().read()) {
            answer.append((char) next);
            if (next == '}') {
                break;
            }
        }
        return answer.toString();
    }

    private static void await(BooleanSupplier condition) {
        Instant deadline = Instant.now().plusSeconds(60);
        while (!condition.getAsBoolean()) {
            assertThat(Instant.now()).isBefore(deadline);
            LockSupport.parkNanos(10_000_000);
        }
    }
}
