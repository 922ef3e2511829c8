package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * After {@code up} on an earlier build's ledger, nothing that its gateway or {@code pay} did is done again, and each
 * retry gets its old answer. Only the last test pays, and every other ends by checking all the balances.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class OldPayers {
    private static final String PAYS = "pays";
    private static final Pattern STATUS = Pattern.compile("<(GrpSts|OrgnlEndToEndId|TxSts|Cd|AcctSvcrRef)>[^<]*");

    Path dir;
    OldLedger ledger;

    /** The name in the archive's file. */
    abstract String build();

    @BeforeAll
    @Timeout(600)
    void upgrade(@TempDir Path temporary) throws Exception {
        dir = temporary;
        ledger = new OldLedger(dir, build());
        ledger.up();
    }

    @AfterAll
    void stop() {
        ledger.close();
    }

    @AfterEach
    void nothingHasMoved(TestInfo test) throws IOException {
        if (!test.getTags().contains(PAYS)) {
            ledger.assertNothingHasMoved();
        }
    }

    /** One is a bulk, some were refused, and one's account has been given other keys since. */
    @Test
    void everyOldKeyGetsItsOldAnswer() throws IOException {
        assertThat(ledger.allRecorded("requests")).hasSize(13).allSatisfy(file -> {
            JsonNode old = JsonMapper.shared().readTree(file);
            GatewayCaller.Reply reply = post(
                    old.get("path").stringValue(),
                    old.get("key").stringValue(),
                    old.get("body").toString());

            assertThat(reply.status())
                    .as(reply.text())
                    .isEqualTo(old.get("status").intValue());
            assertThat(outcomesIn(reply.json())).isEqualTo(outcomesIn(old.get("answer")));
        });
    }

    @Test
    void anOldKeyPaysNothingElse() throws IOException {
        post("/v1/transfers", "invoice-1", "{\"from\": 14, \"to\": 15, \"amount\": \"141\"}")
                .problem("key-reused");
        post("/v1/transfers/bulk", "bulk", "{\"transfers\": [{\"from\": 14, \"to\": 15, \"amount\": \"1\"}]}")
                .problem("key-reused");
    }

    @Test
    void anOldKeyCanBeLookedUp() throws IOException {
        JsonNode old = JsonMapper.shared().readTree(ledger.recorded("requests/invoice-1.json"));

        assertThat(ledger.send(ledger.request("/v1/keys/invoice-1", ledger.operatorsToken()))
                        .ok()
                        .toString())
                .contains(old.at("/answer/id").stringValue(), "settled");
    }

    @Test
    void theRevokedTokenStaysRevoked() throws IOException {
        assertThat(retryWith("leaked", "before-the-leak").status()).isEqualTo(401);
    }

    @Test
    void theOtherTokenStillWorks() throws IOException {
        retryWith("payroll", "wages").ok();
    }

    @ParameterizedTest
    @CsvSource({"by-gateway, 1", "by-command, 0"})
    void anOldBankFileGetsItsOldReportEitherWay(String name, int exitCode) throws IOException {
        Path file = ledger.recorded("files/" + name + ".xml");
        List<String> old = statusesIn(Files.readString(ledger.recorded("files/" + name + ".report.xml")));

        assertThat(statusesIn(postFile(Files.readString(file)))).isEqualTo(old);

        Path report = dir.resolve(name + ".xml");
        ledger.granary.run("pay %s --report %s", file, report).json(exitCode);
        assertThat(statusesIn(Files.readString(report))).isEqualTo(old);
    }

    @Test
    void anOldMessageIdOrEndToEndIdPaysNothingElse() throws IOException {
        String old = Files.readString(ledger.recorded("files/by-command.xml"));

        assertThat(postFile(old.replace("TICKET-", "OTHER-"))).contains("DU01").doesNotContain("ACSC");
        assertThat(postFile(old.replace("BY-COMMAND", "AGAIN").replace("64.00", "65.00")))
                .contains("AM05", "DU04")
                .doesNotContain("ACSC");
    }

    @ParameterizedTest
    @CsvSource({"hauling, --run=hauling, 0", "bonuses, --run=bonuses, 1", "unnamed, --timeout=150, 0"})
    void anOldRunGetsItsOldReport(String name, String option, int exitCode) throws IOException {
        Path report = dir.resolve(name + ".csv");

        ledger.granary
                .offline("pay %s %s --report %s", ledger.recorded("runs/" + name + ".csv"), option, report)
                .json(exitCode);

        assertThat(report).hasSameTextualContentAs(ledger.recorded("runs/" + name + ".report.csv"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"hauling", "unnamed"})
    void anEditOfAnOldRunsFileNeedsAName(String name) throws IOException {
        String rows = Files.readString(ledger.recorded("runs/" + name + ".csv"));
        Path edited = Files.writeString(
                dir.resolve("edited.csv"), rows.replace("42.75", "42.76").replace("720", "721"));

        Terminal.Ended ended = ledger.granary.run("pay %s", edited);

        assertThat(ended.exitCode()).isIn(ExitCode.BAD_INPUT, ExitCode.UNKNOWN);
        assertThat(ended.err()).contains("--run");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    @Tag(PAYS)
    void newKeysFilesAndRunsPayOnce() throws IOException {
        String file = Files.readString(ledger.recorded("files/by-command.xml"))
                .replace("BY-COMMAND", "NEW")
                .replace("TICKET-", "NEW-");
        Path run = Files.writeString(dir.resolve("new.csv"), "from,to,amount,asset\n192,191,20,UNIT@0\n");

        for (int attempt = 0; attempt < 2; attempt++) {
            post("/v1/transfers", "new", "{\"from\": 190, \"to\": 191, \"amount\": \"1\"}")
                    .ok();
            assertThat(postFile(file)).contains("<GrpSts>ACSC");
            ledger.granary.run("pay %s --run new", run).done();
        }

        assertThat(balance(191)).isEqualTo("1000021");
        assertThat(balance(221))
                .as("the hauler's 353.75 and the new file's 64.00")
                .isEqualTo("417.75");
        assertThat(ledger.granary.run("audit").done().get("ok").booleanValue()).isTrue();
    }

    private String balance(long account) throws IOException {
        return ledger.granary
                .run("account show %d", account)
                .done()
                .get("balance")
                .stringValue();
    }

    /** A local gateway lets anybody read, so a token shows only in what it may have signed. */
    private GatewayCaller.Reply retryWith(String token, String key) throws IOException {
        JsonNode old = JsonMapper.shared().readTree(ledger.recorded("requests/" + key + ".json"));
        String secret = Files.readString(ledger.recorded("tokens/" + token)).strip();
        return post(secret, "/v1/transfers", key, old.get("body").toString());
    }

    private GatewayCaller.Reply post(String path, String key, String json) throws IOException {
        return post(ledger.operatorsToken(), path, key, json);
    }

    private GatewayCaller.Reply post(String token, String path, String key, String json) {
        return ledger.send(ledger.request(path, token)
                .header("Idempotency-Key", key)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(json)));
    }

    private String postFile(String xml) throws IOException {
        GatewayCaller.Reply reply = ledger.send(ledger.request("/v1/payment-files?wait=50", ledger.operatorsToken())
                .header("Content-Type", "application/xml")
                .POST(HttpRequest.BodyPublishers.ofString(xml)));
        assertThat(reply.status()).as(reply.text()).isEqualTo(200);
        return reply.text();
    }

    /** Each transaction's name, outcome and place. Its proof may be under a later seal. */
    private static List<String> outcomesIn(JsonNode answer) {
        Stream<JsonNode> results = answer.has("results")
                ? answer.get("results").valueStream()
                : Stream.of(answer.has("result") ? answer.get("result") : answer);
        return results.map(result -> Stream.of("origin", "id", "body_hash", "outcome", "height", "position")
                        .map(result::required)
                        .toList()
                        .toString())
                .toList();
    }

    private static List<String> statusesIn(String report) {
        return STATUS.matcher(report).results().map(found -> found.group()).toList();
    }
}
