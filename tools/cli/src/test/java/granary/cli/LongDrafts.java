package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Drafts with a deadline, through the commands and the gateway. */
abstract class LongDrafts {
    private final Terminal granary;
    private final Path dir;

    LongDrafts(Terminal granary) {
        this.granary = granary;
        dir = granary.dir();
    }

    @Test
    void itSettlesOnceThoughACommandAndAGatewayRaceAndAnyCopyShowsThat() throws IOException {
        draft("swap", 2801, "+10h");
        Files.copy(dir.resolve("swap.json"), dir.resolve("unsigned.json"));
        assertThat(outcome("trade status ~/unsigned.json", ExitCode.UNKNOWN)).isEqualTo("open");
        granary.run("trade renew ~/swap.json").wasStoppedInDoubt("it can still run", "trade cancel");
        assertThat(granary.offline("trade sign ~/swap.json --yes").err()).contains("Its deadline is");

        try (GatewayCaller gateway = GatewayCaller.of(dir)) {
            var racing = gateway.signed("/v1/drafts/submit", "unused", request("swap"));
            JsonNode settled = granary.run("trade submit ~/swap.json --receipt ~/swap.receipt")
                    .done();

            assertThat(racing.join().ok().get("id")).isEqualTo(settled.get("id"));
            assertThat(granary.run("trade status ~/unsigned.json").done()).isEqualTo(settled);
            gateway.signed("/v1/drafts/cancel", request("unsigned")).problem("draft-settled");
            assertThat(outcome("trade cancel ~/swap.json", ExitCode.REFUSED)).isEqualTo("settled");
            assertThat(gateway.balance(2802)).isEqualTo(Long.toString(Paying.OPENING + 5));
        }
        granary.offline("verify ~/swap.receipt --genesis ~/genesis.json").done();
    }

    @Test
    void aPartysMemberCallsItOffFromItsOwnFolderAndNoOtherCan() throws IOException {
        draft("regret", 2803, "+1h");
        granary.offline("trade sign ~/regret.json --yes").done();
        try (var network = LocalNetwork.open(dir)) {
            Terminal.ofMember(dir.resolve("bystander"), network, 0)
                    .run("trade cancel %s", dir.resolve("regret.json"))
                    .wasStoppedInDoubt("takes the keys of one of its parties");
            Terminal.ofMember(dir.resolve("regretful"), network, 2804 % 45)
                    .run("trade cancel %s", dir.resolve("regret.json"))
                    .done();
        }

        assertThat(outcome("trade submit ~/regret.json", ExitCode.REFUSED)).isEqualTo("cancelled");
        granary.run("trade renew ~/regret.json").done();
        assertThat(outcome("trade status ~/regret.json", ExitCode.UNKNOWN)).isEqualTo("open");
    }

    @Test
    void aGatewayDraftsSignsAndCallsOffButNotForAnotherAccountsToken() throws IOException {
        String token = granary.offline("gateway token create outsider --may sign --accounts 2800")
                .done()
                .get("token")
                .asString();
        try (GatewayCaller gateway = GatewayCaller.of(dir);
                var outsider = new GatewayCaller(GatewayCaller.urlOf(dir), token)) {
            String order = "{'operations': " + terms(2805) + ", 'deadline': '%s'}";
            gateway.post(
                            "/v1/drafts",
                            order.replace(
                                    "%s", Instant.now().plusSeconds(40_000).toString()))
                    .problem("bad-request");
            JsonNode drafted = gateway.post(
                            "/v1/drafts",
                            order.replace(
                                    "%s", Instant.now().plusSeconds(36_000).toString()))
                    .ok();
            var signed = Map.of(
                    "draft",
                    gateway.signed("/v1/drafts/sign", Map.of("draft", drafted.get("draft")))
                            .ok()
                            .get("draft"));

            assertThat(outsider.signed("/v1/drafts/cancel", signed)
                            .problem("missing-signer")
                            .get("retry")
                            .asString())
                    .isEqualTo("look-up");
            assertThat(gateway.post("/v1/drafts/submit?typo=1", signed)
                            .problem("bad-request")
                            .get("retry")
                            .asString())
                    .isEqualTo("look-up");
            assertThat(gateway.post("/v1/drafts/outcome", signed)
                            .ok()
                            .get("outcome")
                            .asString())
                    .isEqualTo("open");
            assertThat(gateway.signed("/v1/drafts/cancel", signed)
                            .ok()
                            .get("outcome")
                            .asString())
                    .isEqualTo("cancelled");
            assertThat(gateway.post("/v1/drafts/submit", signed)
                            .problem("cancelled")
                            .get("retry")
                            .asString())
                    .isEqualTo("new-key");
        }
    }

    @Test
    void afterTheDeadlineItsOutcomeIsStillProven() throws IOException, InterruptedException {
        draft("forgotten", 2807, "+15s");
        Instant deadline =
                Instant.parse(draft("brief", 2807, "+15s").get("closes").asString());
        granary.offline("trade sign ~/brief.json --yes").done();
        JsonNode settled = granary.run("trade submit ~/brief.json").done();

        Thread.sleep(Duration.between(Instant.now(), deadline.plusSeconds(1)));
        granary.run("transfer --from 2807 --to 2808 --amount 1").done();

        assertThat(granary.run("trade submit ~/brief.json").done()).isEqualTo(settled);
        assertThat(outcome("trade status ~/forgotten.json", ExitCode.REFUSED)).isEqualTo("expired");
    }

    private JsonNode draft(String name, long account, String until) throws IOException {
        Files.writeString(dir.resolve(name + ".terms"), terms(account).replace('\'', '"'));
        return granary.run("trade draft ~/%s.terms --out ~/%1$s.json --until %2$s", name, until)
                .done();
    }

    private String outcome(String line, int exitCode) {
        return granary.run("%s", line).json(exitCode).get("outcome").asString();
    }

    private Map<String, JsonNode> request(String name) {
        return Map.of("draft", JsonMapper.shared().readTree(dir.resolve(name + ".json")));
    }

    private static String terms(long account) {
        return """
                [{'type': 'transfer', 'from': %1$d, 'to': %2$d, 'amount': '7', 'asset': 'UNIT@0'},
                 {'type': 'transfer', 'from': %2$d, 'to': %1$d, 'amount': '2', 'asset': 'UNIT@0'}]""".formatted(account, account + 1);
    }
}
