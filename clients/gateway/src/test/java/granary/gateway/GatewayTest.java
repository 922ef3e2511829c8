package granary.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import granary.gateway.http.ErrorCatalogue;
import granary.gateway.http.Json;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.runtime.disk.Folders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway whose ledger never answers: all that it must get right by itself. */
class GatewayTest extends SilentLedgerFixture {
    @Test
    void theDescriptionHasExactlyTheRoutesThatAreServed() {
        assertThat(described().keySet()).containsExactlyInAnyOrderElementsOf(gateway.served());
    }

    @Test
    void theDescriptionAllowsABatchFromAMembersOwnLane() {
        String pattern = Json.tree(send(request("/openapi.json")).body())
                .findValue("disperser")
                .path("pattern")
                .asString("");

        assertThat(List.of(new MemberId(3), NodeId.storage(3)))
                .allMatch(lane -> lane.toString().matches(pattern));
    }

    @Test
    void exactlyTheRoutesDescribedAsSigningNeedATokenWhenReadingIsOpen() {
        described().forEach((route, operation) -> {
            if (route.startsWith("POST ")) {
                boolean signs = operation.at("/security/0/token/0").asString("").matches("pay|route");
                for (String wrong : List.of("", "Bearer ", "Bearer " + token().substring(1), "Basic " + token())) {
                    var answer = send(post(route.substring(5), "{}").header("Authorization", wrong));
                    assertThat(answer.statusCode()).as(route).isEqualTo(signs ? 401 : 400);
                }
            }
        });
    }

    @Test
    void everyErrorOfTheCatalogueIsDocumentedWithItsStatusAndItsAdvice() throws IOException {
        String documented = Files.readString(Path.of("../../docs/gateway.md"));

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
        assertThat(statusFor("GET /v1/errors HTTP/1.0")).contains("200");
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
                .contains("Authorization");
        assertThat(code(send(signed("/v1/transfers", TRANSFER).header("Origin", FRIEND))))
                .isEqualTo("foreign-origin");
    }

    @Test
    void anotherSitesPageMayNotHaveARoutesLegSignedEither() {
        assertThat(code(send(signed("/v1/routes/sign", "{}").header("Origin", FRIEND))))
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            /v1/transfers      | {"from": 0, "amount": NaN}                           | near "amount": that is not how JSON
            /v1/transfers      | {"from": 0, "to": 1, "to": 2}                        | near "to": a field is given twice
            /v1/transfers      | {"from": 0} {}                                       | something follows the end
            /v1/transfers      | {"from": 0, "memo": "café au lait"}                  | near "memo": it is not UTF-8 text
            /v1/transfers      | {"to": [[[[[[[[[[[[[[[[[[                            | nested too deeply
            /v1/transfers      | {"from": 0, "to": 1, "amount": "5", "id": "7"}       | "id" is wrong
            /v1/transfers      | {"from": 0, "to": 1, "amount": "5", "asset": "euro"} | "asset" is wrong
            /v1/transfers      | {"from": 0, "to": 1, "amount": "5", "reference": "a\\nb"} | "reference" is wrong
            /v1/transfers/bulk | {"transfers": [{}, {"from": 0, "to": 1               | near "transfers[1].to": it ends too early
            /v1/transactions   | {"transaction": "!"}                                 | 'transaction' must be base64
            /v1/drafts/explain | {"draft": {"format": "granary-draft-1", "body": ""}} | "body" is wrong
            """)
    void aMistakeIsToldWithItsFieldAndNotInTheParsersWords(String path, String body, String words) {
        var answer =
                send(signed(path, "").POST(HttpRequest.BodyPublishers.ofString(body, StandardCharsets.ISO_8859_1)));

        assertThat(Json.tree(answer.body()).get("detail").stringValue())
                .contains(words)
                .doesNotContain("`");
    }

    @ParameterizedTest
    @CsvSource({"a%2Fb", "100%25", "a%5Cb", "a%20b+c", "a%3Bb", "%2E%2E", "%22a%22%3F%23"})
    void everyKeyCanBeNamedInAPath(String encoded) {
        assertThat(code(send(request("/v1/keys/" + encoded + "?x=1")))).isEqualTo("bad-request");
        assertThat(send(request("/v1/keys/" + encoded + "?x=1")).body()).contains("this route takes");
    }

    /** Many encoders leave a slash as it is. A 404 would say that the name is unused (B803). */
    @ParameterizedTest
    @CsvSource({"/v1/keys/", "/v1/payment-files/", "/v1/accounts/0/end-to-end-ids/"})
    void aBareSlashIsPartOfANameOrIsRefused(String route) {
        assertThat(code(send(request(route + "inv/2027/1?wait=1")))).isEqualTo("unanswered");
        assertThat(code(send(request(route + "inv%2F?wait=1")))).isEqualTo("unanswered");
        assertThat(send(signed(route + "inv/?wait=1", "").DELETE()).body()).contains("bad-request", "%2F");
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
                .mapToObj(key -> signed(
                                "/v1/transfers/bulk?wait=100",
                                "{\"transfers\": [" + TRANSFER + "]}" + " ".repeat(64 << 10))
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
        gateway = startWith(maxConnections);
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
    void theSenderOfABodyThatIsALittleTooLargeMayFinishIt() throws Exception {
        String head = "POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
                + "Idempotency-Key: large\r\nContent-Length: 70000\r\nAuthorization: Bearer " + token();
        try (Socket socket = ask(head)) {
            Thread.sleep(100);
            String next = "GET /v1/errors HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n";
            socket.getOutputStream().write((" ".repeat(70_000) + next).getBytes(StandardCharsets.US_ASCII));

            assertThat(socket.getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .containsSubsequence("too-large", "200 OK");
        }
    }

    @Test
    void theTokenIsPrivateAndOutlivesARestartAndItsCache() throws IOException {
        String first = token();
        assertThat(Files.getPosixFilePermissions(config.tokenFile()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        gateway.close();
        Folders.delete(config.keyCache());

        restartWith("");

        assertThat(token()).isEqualTo(first);
    }

    @Test
    void withoutSettingsItListensOnLoopbackAndTheExampleSaysTheSame(@TempDir Path bare) throws IOException {
        GatewayConfig usual = GatewayConfig.of(bare);
        Files.copy(Path.of("../../deploy/gateway.toml"), bare.resolve("gateway.toml"));

        assertThat(usual.listen().resolve().getAddress().isLoopbackAddress()).isTrue();
        assertThat(GatewayConfig.of(bare)).isEqualTo(usual);
    }
}
