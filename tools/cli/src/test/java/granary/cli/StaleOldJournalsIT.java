package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.GatewayCaller.Reply;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Writes;
import granary.runtime.disk.BlockingStore;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.Folders;
import granary.testkit.Cores;
import granary.testkit.Slow;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The journals of 0.2.0 are older than the ledger when it is upgraded. The gateway's lacks some requests, and every
 * answer. That of {@code pay} is lost, and of its runs' own files only the first is left.
 */
@Slow(seconds = 130)
@Timeout(600)
@Cores(2)
class StaleOldJournalsIT {
    private static final String ANSWER = "//GrpSts | //TxSts | //Cd | //AcctSvcrRef | //AccptncDtTm";

    @TempDir
    static Path dir;

    private static OldLedger ledger;

    @BeforeAll
    @Timeout(600)
    static void upgrade() throws Exception {
        ledger = new OldLedger(dir);
        edit("gateway/journal", (store, writes) -> {
            writes.deleteRange(row("a"), row("b"));
            Stream.of("bulk", "to-frozen", "post-some", "two-owners").forEach(key -> writes.delete(row("s" + key)));
            // As if another gateway had paid these two keys, and this one another request, or had had the same refused.
            writes.put(row("sinvoice-1"), signed(store, "invoice-2"));
            byte[] refused = signed(store, "no-funds");
            System.arraycopy(signed(store, "wages"), 0, refused, 0, Hash.BYTES);
            writes.put(row("swages"), refused);
        });
        edit("gateway/files", (_, writes) -> writes.deleteRange(row("a"), row("b")));
        Path payments = ledger.granary.dir().resolve("payments");
        Folders.delete(payments.resolve("journal"));
        Files.delete(payments.resolve("hauling.run"));
        Files.delete(payments.resolve("bonuses.run"));
        ledger.up();
    }

    @AfterAll
    static void stop() {
        ledger.close();
    }

    @AfterEach
    void nothingHasMoved() throws IOException {
        ledger.assertNothingHasMoved();
    }

    @Test
    void everyOldKeyGetsItsOldAnswer() throws IOException {
        assertThat(ledger.allRecorded("requests")).isNotEmpty().allSatisfy(file -> {
            JsonNode old = JsonMapper.shared().readTree(file);
            Reply reply = post(
                    old.get("path").asString(),
                    old.get("key").asString(),
                    old.get("body").toString());

            assertThat(reply.status())
                    .as(reply.text())
                    .isEqualTo(old.get("status").intValue());
            assertThat(gists(reply.json())).isEqualTo(gists(old.get("answer")));
        });
    }

    @Test
    void eachRequestThatTwoGatewaysPaidUnderOneKeyKeepsItsAnswer() throws IOException {
        for (String name : List.of("invoice-1", "invoice-2")) {
            JsonNode old = JsonMapper.shared().readTree(ledger.recorded("requests/" + name + ".json"));

            assertThat(gists(post("/v1/transfers", "invoice-1", old.get("body").toString())
                            .ok()))
                    .isEqualTo(gists(old.get("answer")));
        }
        post("/v1/transfers", "invoice-1", "{\"from\": 14, \"to\": 15, \"amount\": \"1\"}")
                .problem("key-forgotten");
        post("/v1/transfers", "invoice-1", "{\"from\": 30, \"to\": 31, \"amount\": \"1\"}")
                .problem("key-reused");
        post("/v1/transfers", "before-rekey", "{\"from\": 20, \"to\": 21, \"amount\": \"1\"}")
                .problem("key-reused");
    }

    @Test
    void aKeyThatNamesAnOldIdIsNeitherCalledUnusedNorCancelled() throws IOException {
        String id = JsonMapper.shared()
                .readTree(ledger.recorded("requests/invoice-1.json"))
                .at("/answer/id")
                .asString();
        HttpRequest.Builder lookUp = ledger.request("/v1/keys/id:" + id, ledger.operatorsToken());

        ledger.send(lookUp).problem("key-forgotten");
        ledger.send(lookUp.DELETE()).problem("key-forgotten");
    }

    @ParameterizedTest
    @CsvSource({"by-gateway, 1", "by-command, 0"})
    void anOldBankFileKeepsItsStatuses(String name, int exitCode) throws IOException {
        Path report = dir.resolve(name + ".xml");
        String first = Files.readString(ledger.recorded("files/" + name + ".report.xml"));

        ledger.granary
                .run("pay %s --report %s", ledger.recorded("files/" + name + ".xml"), report)
                .json(exitCode);

        assertThat(BankMessage.of(Files.readString(report)).all(ANSWER))
                .isEqualTo(BankMessage.of(first).all(ANSWER));
    }

    /** The ledger refused a row of the bonuses, and that stands, though no journal says which row it was. */
    @ParameterizedTest
    @CsvSource({"hauling, --run=hauling, 0", "bonuses, --run=bonuses, 1", "unnamed, --timeout=150, 0"})
    void anOldRunGetsItsOldReport(String name, String option, int exitCode) {
        Path report = dir.resolve(name + ".csv");

        ledger.granary
                .offline("pay %s %s --report %s", ledger.recorded("runs/" + name + ".csv"), option, report)
                .json(exitCode);

        assertThat(report).hasSameTextualContentAs(ledger.recorded("runs/" + name + ".report.csv"));
    }

    @Test
    void noFormOfAForgottenRunsFileIsTakenForNew() throws IOException {
        String rows = Files.readString(ledger.recorded("runs/hauling.csv"));
        Path edited = Files.writeString(dir.resolve("edited.csv"), rows.replace("42.75", "42.76"));
        Path refusedRow = Files.writeString(
                dir.resolve("refused.csv"), "from,to,amount,asset,reference\n62,63,620,UNIT@0,bonus\n");

        Stream.of(ledger.recorded("runs/hauling.csv"), edited, refusedRow)
                .forEach(file -> ledger.granary.run("pay %s", file).wasStoppedInDoubt("--run NAME"));
        ledger.granary.run("pay %s --run hauling", edited).wasStoppedInDoubt("has paid 4,275 minor units");
    }

    private static void edit(String journal, BiConsumer<BlockingStore, Writes> change) {
        try (DataFolder folder = DataFolder.hold(ledger.granary.dir().resolve(journal), Layer.STORAGE);
                BlockingStore store = folder.open()) {
            var writes = new Writes();
            change.accept(store, writes);
            store.apply(List.of(writes), true);
        }
    }

    private static byte[] signed(BlockingStore store, String key) {
        return Objects.requireNonNull(store.get(row("s" + key)));
    }

    /** The first letter names the table: {@code s} for what was signed under a key, and {@code a} for answers. */
    private static byte[] row(String name) {
        return name.getBytes(StandardCharsets.UTF_8);
    }

    private static Reply post(String path, String key, String json) throws IOException {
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
