package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.testkit.Slow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Every way to a feature of version 3 says what is missing on a ledger of version 2, and works once that is activated. */
@Slow(seconds = 60)
class SecondVersionIT {
    private static final String MOVE = "{'type': 'transfer', 'from': 20, 'to': 21, 'amount': '1', 'asset': 'UNIT@0'}";
    private static final List<String> READS = List.of(
            "/v1/members/0/accounts",
            "/v1/assets/UNIT@0/holders",
            "/v1/accounts/21/holds",
            "/v1/assets/UNIT@0/entries");

    @Test
    void whatNeedsVersion3SaysSoAndThenWorks(@TempDir Path dir) throws Exception {
        try (var ledger = new OldLedger(dir, "936464d3")) {
            ledger.up();
            Terminal granary = ledger.granary;
            granary.run("transfer --from 20 --to 21 --amount 5").done();
            List<JsonNode> paid = granary.run("statement 21").done().findValues("sequence");
            List<String> commands = List.of(
                    "account list --member 0",
                    "asset holders UNIT@0",
                    "hold list 21",
                    "feed --asset UNIT@0",
                    "asset define CHF@3 --currency CHF --scale 2 --issuer 3 --powers consent,freeze",
                    "return --from 21 --amount 1 --asset UNIT@0 --sequence " + paid.getLast(),
                    "transfer --from 20 --to 21 --amount 1 --until +1h --draft ~/later.json",
                    "gateway token create desk --may pay --daily UNIT@0=1 --zone UTC");
            List<String> controls = List.of(
                    "asset restrict UNIT@0", "asset consent give UNIT@0 --member 1", "account freeze 21 --as-issuer");
            String back = "{'type': 'return', 'from': 21, 'amount': '1', 'asset': 'UNIT@0', 'sequence': %s}"
                    .formatted(paid.getLast());
            String draft = "{'operations': [%s], 'deadline': '%s'}"
                    .formatted(MOVE, Instant.now().plusSeconds(3600));

            try (GatewayCaller gateway = GatewayCaller.of(granary.dir())) {
                SoftAssertions.assertSoftly(softly -> {
                    commands.forEach(
                            line -> softly.check(() -> granary.run(line).wasBadInput("version 3")));
                    controls.forEach(
                            line -> softly.check(() -> granary.run(line).wasBadInput("lacks the power")));
                    READS.forEach(path ->
                            softly.check(() -> gateway.getWithToken(path).problem("inactive-version")));
                    softly.check(
                            () -> gateway.getWithToken("/v1/assets/UNIT@0/feed").problem("inactive-version"));
                    softly.check(() -> gateway.operate(back).problem("inactive-version"));
                    softly.check(() -> gateway.signed("/v1/drafts", draft).problem("inactive-version"));
                });
                assertThat(gateway.getWithToken("/v1/token").ok().get("daily")).isEmpty();

                granary.run("amend --protocol-version 3").done();

                commands.forEach(line -> granary.run(line).done());
                READS.forEach(path -> gateway.getWithToken(path).ok());
                gateway.operate(back).ok();
                gateway.signed("/v1/drafts", draft).ok();
            }
            assertAReturnIsRenewedAcrossACharter(granary, paid.getLast());
            assertAFrozenCreditorStopsADraftUntilVersion4(granary);
        }
    }

    /** B3206. */
    private static void assertAFrozenCreditorStopsADraftUntilVersion4(Terminal granary) throws IOException {
        granary.run("hold place --from 20 --to 22 --poster 22 --releaser 22 --amount 5 --asset UNIT@0")
                .done();
        granary.run("account freeze 21").done();
        Files.writeString(granary.dir().resolve("day.csv"), "from,to,amount,asset\n20,21,3,UNIT@0\n");
        String draft = "clearing draft ~/day.csv --house 22 --out ~/day.json";
        assertThat(granary.run(draft)
                        .json(ExitCode.REFUSED)
                        .at("/stopped/0/account")
                        .longValue())
                .isEqualTo(21);

        granary.run("amend --protocol-version 4").done();

        granary.run(draft).done();
        granary.offline("trade sign ~/day.json --yes").done();
        assertThat(granary.run("trade submit ~/day.json")
                        .done()
                        .at("/kept_by_house/0/amount")
                        .asString())
                .isEqualTo("3");
    }

    /** B2770. */
    private static void assertAReturnIsRenewedAcrossACharter(Terminal granary, JsonNode sequence) {
        granary.run("return --from 21 --amount 1 --asset UNIT@0 --until +1h --draft ~/back.json --sequence " + sequence)
                .done();
        granary.run("amend --capacity 80000").done();
        granary.run("trade cancel ~/back.json").done();

        granary.run("trade renew ~/back.json").done();

        granary.offline("trade sign ~/back.json --yes").done();
        granary.run("trade submit ~/back.json").done();
    }
}
