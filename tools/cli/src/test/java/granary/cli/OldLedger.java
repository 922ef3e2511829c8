package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * An unpacked copy of a ledger that {@code scripts/old-ledger/make} made with an earlier build, and the record of what
 * that build answered. It is used only by commands and HTTP, as its owner would.
 */
final class OldLedger implements AutoCloseable {
    final Terminal granary;
    private final Path record;
    private final HttpClient http = HttpClient.newHttpClient();
    private String gateway;

    OldLedger(Path emptyFolder) throws IOException, InterruptedException {
        this(emptyFolder, "0.2.0");
    }

    OldLedger(Path emptyFolder, String build) throws IOException, InterruptedException {
        Process tar = new ProcessBuilder("tar", "-xpzf", "-")
                .directory(Files.createDirectories(emptyFolder).toFile())
                .redirectErrorStream(true)
                .start();
        try (InputStream archive = OldLedger.class.getResourceAsStream("ledger-" + build + ".tar.gz");
                OutputStream input = tar.getOutputStream()) {
            archive.transferTo(input);
        }
        assertThat(tar.inputReader().readAllAsString()).isEmpty();
        assertThat(tar.waitFor()).isZero();
        granary = new Terminal(emptyFolder.resolve("net"));
        record = emptyFolder.resolve("record");
    }

    /** Returns the status that {@code up} prints. */
    JsonNode up() {
        JsonNode status = granary.offline("up").done();
        gateway = status.get("gateway").stringValue();
        return status;
    }

    Path recorded(String name) {
        return record.resolve(name);
    }

    List<Path> allRecorded(String folder) throws IOException {
        try (Stream<Path> files = Files.list(recorded(folder))) {
            return files.sorted().toList();
        }
    }

    String operatorsToken() throws IOException {
        return Files.readString(granary.dir().resolve("gateway/token")).strip();
    }

    HttpRequest.Builder request(String path, String token) {
        return HttpRequest.newBuilder(URI.create(gateway + path)).header("Authorization", "Bearer " + token);
    }

    GatewayCaller.Reply send(HttpRequest.Builder request) {
        HttpResponse<String> answer = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return new GatewayCaller.Reply(answer.statusCode(), answer.body());
    }

    /** Every account and hold has the fields that it had when it was stored. A later release may add others. */
    void assertNothingHasMoved() throws IOException {
        JsonNode state = JsonMapper.shared().readTree(recorded("state.json"));
        String token = operatorsToken();
        assertThat(state).hasSizeGreaterThan(200);
        state.properties().parallelStream().forEach(item -> {
            JsonNode now = send(request(item.getKey(), token)).ok();
            for (Map.Entry<String, JsonNode> field : item.getValue().properties()) {
                assertThat(now.get(field.getKey()))
                        .as("%s of %s", field.getKey(), item.getKey())
                        .isEqualTo(field.getValue());
            }
        });
    }

    void assertProofsVerify(int count) throws IOException {
        assertThat(allRecorded("proofs")).hasSize(count).allSatisfy(proof -> {
            Terminal.Ended verified = granary.offline("verify %s --genesis ~/genesis.json", proof);
            assertThat(verified.exitCode()).as(verified.out() + verified.err()).isEqualTo(ExitCode.DONE);
        });
    }

    /** Account 220 is the farm's, which got 8,900.00 in the trade. */
    void assertOldEntriesAreStillProven() {
        assertThat(granary.run("statement 220").done().toString()).contains("8900.00");
    }

    @Override
    public void close() {
        http.shutdownNow();
        granary.offline("down").done();
    }
}
