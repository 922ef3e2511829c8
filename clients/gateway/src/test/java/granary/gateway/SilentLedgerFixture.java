package granary.gateway;

import granary.client.interbank.RouteFile;
import granary.client.keys.PaymentSecret;
import granary.client.sign.Wallet;
import granary.files.settings.HostAndPort;
import granary.gateway.http.Json;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.OpeningAccountsDigest;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Timing;
import granary.runtime.KeyFile;
import java.io.BufferedReader;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A gateway whose ledger answers only about tokens, which starts with reading open, and the ways of calling it. */
@Timeout(120)
abstract class SilentLedgerFixture {
    private static final Signer KEY = Ed25519.SCHEME.signer(new byte[32]);
    private static final int MAX_CONNECTIONS = 4096;
    static final String FRIEND = "https://app.example.org";
    static final String TRANSFER = "{\"from\": 0, \"to\": 1, \"amount\": \"5\"}";

    @TempDir
    Path dir;

    final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    final TokenLogOnly ledger = new TokenLogOnly();
    GatewayConfig config;
    Gateway gateway;

    @BeforeEach
    void start() throws IOException {
        Files.writeString(dir.resolve("genesis.json"), "{}");
        Files.writeString(
                dir.resolve("gateway.toml"),
                "reading = \"open\"\nnames = \"ledger.example.org\"\norigins = \"" + FRIEND + "\"\n");
        config = GatewayConfig.of(dir).listeningAt(new HostAndPort("127.0.0.1", 0));
        gateway = startWith(MAX_CONNECTIONS);
    }

    @AfterEach
    void stop() {
        gateway.close();
        http.shutdownNow();
    }

    Map<String, JsonNode> described() {
        var operations = new TreeMap<String, JsonNode>();
        Json.tree(send(request("/openapi.json")).body())
                .get("paths")
                .forEachEntry((path, methods) -> methods.forEachEntry((method, operation) ->
                        operations.put(method.toUpperCase(Locale.ROOT) + " " + path, operation)));
        return operations;
    }

    void restartWith(String settings) throws IOException {
        gateway.close();
        Files.writeString(dir.resolve("gateway.toml"), settings);
        config = GatewayConfig.of(dir).listeningAt(new HostAndPort("127.0.0.1", 0));
        gateway = startWith(MAX_CONNECTIONS);
    }

    Gateway startWith(int maxConnections) {
        return Gateway.start(config, credentials(), maxConnections, _ -> ledger);
    }

    String token() {
        return HexFormat.of().formatHex(KeyFile.read(config.tokenFile()));
    }

    HttpRequest.Builder request(String path) {
        return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + gateway.port() + path));
    }

    HttpRequest.Builder post(String path, String body) {
        return request(path).POST(HttpRequest.BodyPublishers.ofString(body));
    }

    HttpRequest.Builder signed(String path, String body) {
        return post(path, body).header("Authorization", "Bearer " + token()).header("Idempotency-Key", "key");
    }

    HttpResponse<String> send(HttpRequest.Builder request) {
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    /** Java's own client will not send a false Host. */
    String statusFor(String head) throws IOException {
        try (Socket socket = ask(head)) {
            return status(socket);
        }
    }

    Socket ask(String head) throws IOException {
        return ask(head, "\r\n\r\n");
    }

    /** Its patience is less than the 30 s after which the gateway closes any idle connection. */
    Socket ask(String head, String ending) throws IOException {
        var socket = new Socket("127.0.0.1", gateway.port());
        socket.setSoTimeout(20_000);
        socket.getOutputStream().write((head + ending).getBytes(StandardCharsets.US_ASCII));
        return socket;
    }

    static String status(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII)).readLine();
    }

    static String code(HttpResponse<String> answer) {
        return Json.tree(answer.body()).path("code").asString();
    }

    Credentials credentials() {
        var genesis = new Genesis(
                "silent",
                0,
                Timing.STANDARD,
                List.of(new Member("member", KEY.publicKey())),
                Stream.of(Layer.values()).map(SilentLedgerFixture::committee).toList(),
                new OpeningAccountsDigest(2, Hash.ZERO));
        return new Credentials(
                genesis,
                dir.resolve("genesis.json"),
                0,
                KEY,
                PaymentSecret.of(genesis, KEY),
                new Wallet() {
                    @Override
                    public Optional<Signer> signer(long account, PublicKey key) {
                        return Optional.empty();
                    }

                    @Override
                    public Optional<Signer> memberKey(int member) {
                        return Optional.empty();
                    }
                },
                new RouteFile(dir));
    }

    private static Committee committee(Layer layer) {
        return new Committee(
                layer,
                IntStream.range(0, 4)
                        .mapToObj(index -> HashDomain.LEAF
                                .hash(out -> out.text(layer + ":" + index))
                                .encode())
                        .map(seed -> new Seat(0, Ed25519.SCHEME.signer(seed).publicKey(), "127.0.0.1", 1))
                        .toList());
    }
}
