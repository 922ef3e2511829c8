package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.client.sign.Wallet;
import granary.gateway.http.ErrorCatalogue;
import granary.gateway.http.Json;
import granary.member.node.Address;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.OpeningAccounts;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Timing;
import granary.runtime.KeyFile;
import granary.runtime.disk.Folders;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A gateway whose ledger never answers: all that it must get right by itself. */
@Timeout(120)
class GatewayTest {
    private static final Signer KEY = Ed25519.SCHEME.signer(new byte[32]);
    private static final String FRIEND = "https://app.example.org";
    private static final String TRANSFER = "{\"from\": 0, \"to\": 1, \"amount\": \"5\"}";

    @TempDir
    Path dir;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private GatewayConfig config;
    private Gateway gateway;

    @BeforeEach
    void start() throws IOException {
        Files.writeString(
                dir.resolve("gateway.toml"), "names = \"ledger.example.org\"\norigins = \"" + FRIEND + "\"\n");
        config = GatewayConfig.of(dir).listeningAt(new Address("127.0.0.1", 0));
        gateway = Gateway.start(config, credentials());
    }

    @AfterEach
    void stop() {
        gateway.close();
        http.shutdownNow();
    }

    @Test
    void theDescriptionHasExactlyTheRoutesThatAreServed() {
        assertThat(described().keySet()).containsExactlyInAnyOrderElementsOf(gateway.served());
    }

    @Test
    void exactlyTheRoutesDescribedAsSigningNeedTheToken() {
        described().forEach((route, operation) -> {
            if (route.startsWith("POST ")) {
                boolean signs = !operation.path("security").isEmpty();
                for (String wrong : List.of("", "Bearer ", "Bearer " + token().substring(1), "Basic " + token())) {
                    var answer = send(post(route.substring(5), "{}").header("Authorization", wrong));
                    assertThat(answer.statusCode()).as(route).isEqualTo(signs ? 401 : 400);
                }
            }
        });
    }

    @Test
    void everyErrorOfTheCatalogueIsDocumentedWithItsStatusAndItsAdvice() throws IOException {
        String documented = Files.readString(Path.of("../docs/gateway.md"));

        assertThat(Json.tree(send(request("/v1/errors")).body()).get("errors"))
                .hasSameSizeAs(ErrorCatalogue.all())
                .allSatisfy(error -> assertThat(documented)
                        .contains("| `%s` | %s | %s | %s |"
                                .formatted(
                                        error.get("code").stringValue(),
                                        error.get("status"),
                                        error.get("retry").stringValue(),
                                        error.get("title").stringValue())));
    }

    @Test
    void aNameThatWasPointedAtTheGatewayIsTurnedAway() throws IOException {
        assertThat(statusFor("GET /v1/errors HTTP/1.1\r\nHost: evil.example:7400"))
                .contains("421");
        assertThat(statusFor("GET / HTTP/1.1\r\nHost: 127.0.0.1.evil.example")).contains("421");
        assertThat(statusFor("GET /v1/errors HTTP/1.1\r\nHost: localhost:7400")).contains("200");
        assertThat(statusFor("GET /v1/errors HTTP/1.1\r\nHost: Ledger.example.org"))
                .contains("200");
    }

    @Test
    void anotherSitesPageMayReadOnlyIfItIsNamedAndMayNeverSign() {
        assertThat(code(send(request("/v1/errors").header("Origin", "https://evil.example"))))
                .isEqualTo("foreign-origin");
        assertThat(send(request("/v1/errors").header("Origin", FRIEND))
                        .headers()
                        .allValues("Access-Control-Allow-Origin"))
                .containsExactly(FRIEND);
        var preflight = send(request("/v1/transactions")
                .header("Origin", FRIEND)
                .method("OPTIONS", HttpRequest.BodyPublishers.noBody()));
        assertThat(preflight.statusCode()).isEqualTo(204);
        assertThat(preflight.headers().allValues("Access-Control-Allow-Headers").toString())
                .doesNotContain("Authorization");
        assertThat(code(send(signed("/v1/transfers", TRANSFER).header("Origin", FRIEND))))
                .isEqualTo("foreign-origin");
    }

    @Test
    void anotherSitesPageIsTurnedAwayAlsoWhenTheBrowserSendsNoOrigin() {
        for (String site : List.of("cross-site", "same-site")) {
            var asked = request("/v1/errors").header("Sec-Fetch-Site", site);

            assertThat(code(send(asked.copy().header("Sec-Fetch-Dest", "image"))))
                    .isEqualTo("foreign-origin");
            assertThat(send(asked.copy().header("Sec-Fetch-Dest", "document")).statusCode())
                    .isEqualTo(200);
            assertThat(send(asked.copy().header("Origin", FRIEND)).statusCode()).isEqualTo(200);
        }
    }

    @Test
    void aMemoThatIsNotUnicodeIsNotSignedAsSomethingElse() {
        String transfer = TRANSFER.replace("}", ", \"memo\": \"\\ud800\"}");

        assertThat(code(send(signed("/v1/transfers?wait=1", transfer)))).isEqualTo("bad-request");
    }

    @Test
    void aSilentLedgerIsWorthRetrying() {
        for (var request : List.of(request("/v1/accounts/0?wait=1"), signed("/v1/transfers?wait=1", TRANSFER))) {
            var answer = send(request);

            assertThat(code(answer)).isEqualTo("unanswered");
            assertThat(answer.headers().firstValue("Retry-After")).isPresent();
        }
    }

    @Test
    void aFullLaneSaysSoAndHoldsUpNoOther() {
        var answers = IntStream.range(0, 9)
                .mapToObj(key -> signed("/v1/transfers/bulk?wait=100", "{\"transfers\": [" + TRANSFER + "]}")
                        .setHeader("Idempotency-Key", "bulk " + key))
                .map(request -> http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()))
                .toList();
        HttpResponse<String> first = answers.stream()
                .reduce((one, other) -> one.applyToEither(other, Function.identity()))
                .orElseThrow()
                .join();

        assertThat(code(first)).isEqualTo("busy");
        assertThat(first.headers().firstValue("Retry-After")).isPresent();
        assertThat(code(send(signed("/v1/transfers", "{")))).isEqualTo("bad-json");
    }

    @Test
    void idleConnectionsMakeWayForCallersButAWaitingCallerDoesNot() throws IOException {
        int maxConnections = 8;
        gateway.close();
        gateway = Gateway.start(config, credentials(), maxConnections);
        var idle = new ArrayList<Socket>();
        try (Socket waiting = ask("GET /v1/accounts/0?wait=5 HTTP/1.1\r\nHost: localhost")) {
            while (idle.size() < 3 * maxConnections) {
                idle.add(ask("GET /v1/errors HTTP/1.1\r\nHost: localhost"));
                assertThat(status(idle.getLast())).contains("200");
            }

            assertThat(status(waiting))
                    .contains(" " + send(request("/v1/accounts/0?wait=1")).statusCode());
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    @Test
    void aBodyIsBoundedEvenIfItsLengthIsNotDeclared() {
        var endless = HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(new byte[70_000]));

        assertThat(code(send(signed("/v1/transfers", "").POST(endless)))).isEqualTo("too-large");
    }

    @Test
    void theTokenIsPrivateAndOutlivesARestartButNotItsJournal() throws IOException {
        String first = token();
        assertThat(Files.getPosixFilePermissions(config.tokenFile()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() -> Gateway.start(config, credentials()))
                .hasMessageContaining("in use by another process");
        gateway.close();
        Gateway.start(config, credentials()).close();
        assertThat(token()).isEqualTo(first);

        Folders.delete(config.journal());

        assertThatThrownBy(() -> Gateway.start(config, credentials())).hasMessageContaining("a retry could pay twice");
        Files.delete(config.tokenFile());
        gateway = Gateway.start(config, credentials());
        assertThat(token()).isNotEqualTo(first);
    }

    @Test
    void withoutSettingsItListensOnLoopbackAndTheExampleSaysTheSame(@TempDir Path bare) throws IOException {
        GatewayConfig usual = GatewayConfig.of(bare);
        Files.copy(Path.of("../deploy/gateway.toml"), bare.resolve("gateway.toml"));

        assertThat(usual.listen().resolve().getAddress().isLoopbackAddress()).isTrue();
        assertThat(GatewayConfig.of(bare)).isEqualTo(usual);
    }

    private Map<String, JsonNode> described() {
        var operations = new TreeMap<String, JsonNode>();
        Json.tree(send(request("/openapi.json")).body())
                .get("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, operation) ->
                        operations.put(method.toUpperCase(Locale.ROOT) + " " + path, operation)));
        return operations;
    }

    private String token() {
        return HexFormat.of().formatHex(KeyFile.read(config.tokenFile()));
    }

    private HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + gateway.port() + path));
    }

    private HttpRequest.Builder post(String path, String body) {
        return request(path).POST(HttpRequest.BodyPublishers.ofString(body));
    }

    private HttpRequest.Builder signed(String path, String body) {
        return post(path, body).header("Authorization", "Bearer " + token()).header("Idempotency-Key", "key");
    }

    private HttpResponse<String> send(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    /** Java's own client will not send a false Host. */
    private String statusFor(String head) throws IOException {
        try (Socket socket = ask(head)) {
            return status(socket);
        }
    }

    /** Its patience is less than the 30 s after which the gateway closes any idle connection. */
    private Socket ask(String head) throws IOException {
        var socket = new Socket("127.0.0.1", gateway.port());
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write((head + "\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
        return socket;
    }

    private static String status(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII)).readLine();
    }

    private static String code(HttpResponse<String> answer) {
        return Json.tree(answer.body()).path("code").asString();
    }

    private Credentials credentials() {
        var genesis = new Genesis(
                "silent",
                0,
                Timing.STANDARD,
                List.of(new Member("member", KEY.publicKey())),
                Stream.of(Layer.values()).map(GatewayTest::committee).toList(),
                new OpeningAccounts.Pin(2, Hash.ZERO));
        return new Credentials(genesis, dir.resolve("genesis.json"), 0, KEY, new Wallet() {
            @Override
            public Optional<Signer> signer(long account, PublicKey key) {
                return Optional.empty();
            }

            @Override
            public Optional<Signer> memberKey(int member) {
                return Optional.empty();
            }
        });
    }

    private static Committee committee(Layer layer) {
        return new Committee(
                layer,
                IntStream.range(0, 4)
                        .mapToObj(index -> Domain.LEAF
                                .hash(out -> out.text(layer + ":" + index))
                                .encode())
                        .map(seed -> new Seat(0, Ed25519.SCHEME.signer(seed).publicKey(), "127.0.0.1", 1))
                        .toList());
    }
}
