package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.GatewayCaller.Reply;
import granary.runtime.disk.Folders;
import granary.testkit.Cores;
import granary.testkit.Slow;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The gateway's journal of 0.2.0 is lost before the upgrade, so only the traces in the ledger's ids name its keys. */
@Slow(seconds = 110)
@Timeout(600)
@Cores(2)
class LostOldJournalIT {
    @Test
    void noOldKeyPaysAgainAndEachRetryGetsItsOldAnswer(@TempDir Path dir) throws IOException, InterruptedException {
        try (var ledger = new OldLedger(dir)) {
            Folders.delete(ledger.granary.dir().resolve("gateway/journal"));
            ledger.up();
            HttpRequest.Builder lookUp = ledger.request("/v1/keys/invoice-1", ledger.operatorsToken());
            ledger.send(lookUp).problem("key-forgotten");
            ledger.send(lookUp.copy().DELETE()).problem("key-forgotten");
            post(ledger, "/v1/transfers", "invoice-1", "{\"from\": 14, \"to\": 15, \"amount\": \"141\"}")
                    .problem("key-forgotten");

            for (int round = 0; round < 2; round++) {
                assertThat(ledger.allRecorded("requests")).isNotEmpty().allSatisfy(file -> {
                    JsonNode old = JsonMapper.shared().readTree(file);
                    Reply reply = post(
                            ledger,
                            old.get("path").asString(),
                            old.get("key").asString(),
                            old.get("body").toString());

                    assertThat(reply.status())
                            .as(reply.text())
                            .isEqualTo(old.get("status").intValue());
                    assertThat(gists(reply.json())).isEqualTo(gists(old.get("answer")));
                });
            }

            assertThat(ledger.send(lookUp).ok().get("outcome").asString()).isEqualTo("settled");
            ledger.assertNothingHasMoved();
        }
    }

    private static Reply post(OldLedger ledger, String path, String key, String json) throws IOException {
        return ledger.send(ledger.request(path, ledger.operatorsToken())
                .header("Idempotency-Key", key)
                .POST(HttpRequest.BodyPublishers.ofString(json)));
    }

    private static List<String> gists(JsonNode answer) {
        Stream<JsonNode> results = answer.has("results")
                ? answer.get("results").valueStream()
                : Stream.of(answer.has("result") ? answer.get("result") : answer);
        return results.map(GatewayFixture::gist).toList();
    }
}
