package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.protocol.genesis.NodeId;
import granary.testbed.byzantine.execution.PageFalsification;
import granary.testbed.byzantine.plan.Lie;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Statements and feeds from real executors, on one small network. Each test has a member of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(600)
class StatementsIT {
    private record Ran(int exitCode, String out) {
        JsonNode json() {
            assertThat(exitCode).as(out).isZero();
            return JsonMapper.shared().readTree(out);
        }
    }

    private Path dir;

    @BeforeAll
    void up(@TempDir Path folder) {
        dir = folder;
        json("up --accounts 100 --liars");
    }

    @AfterAll
    void down() {
        json("down");
    }

    @Test
    void aStatementInAnAssetsScaleVerifiesInBothFormsUntilItIsEdited() throws IOException {
        json("asset define USD@5 --issuer 5 --scale 2 --currency dollar");
        long account =
                json("account open --member 5 --asset USD@5").at("/accounts/0").longValue();
        json("asset issue USD@5 --amount 1234.56 --reference =lot,7 --to " + account);

        assertThat(run("statement " + account).out)
                .contains("2 entries", "+1,234.56", "=lot,7", "closes with 1,234.56 USD@5");
        assertThat(json("feed --member 5").at("/entries/1/amount").stringValue())
                .isEqualTo("1234.56");
        assertThat(json("feed --member 5").findValuesAsString("reference")).containsExactly("", "=lot,7");
        assertThat(run("feed --member 5").out).contains("=lot,7");
        for (String name : List.of("dollars.csv", "dollars.json")) {
            Path file = dir.resolve(name);
            String verify = "verify " + file + " --genesis " + dir.resolve("genesis.json");
            json("statement " + account + " --from -1h --out " + file);
            assertThat(json(verify).at("/closing/balance").stringValue()).isEqualTo("1234.56");
            assertThat(file).content().contains(name.endsWith(".csv") ? ",\"'=lot,7\"," : "\"=lot,7\"");

            Files.writeString(file, Files.readString(file).replaceFirst("1234\\.56", "9234.56"));
            assertThat(run(verify)).satisfies(ran -> {
                assertThat(ran.exitCode).isEqualTo(ExitCode.REFUSED);
                assertThat(ran.out).contains("NOT genuine", "9234.56");
            });
        }
    }

    @Test
    void aFeedGoesOnFromItsCursorAndFollowsNewEntries() {
        json("transfer --from 6 --to 7 --amount 1");
        json("transfer --from 7 --to 6 --amount 2");

        JsonNode first = json("feed --member 6 --limit 1");
        assertThat(first.get("has_more").booleanValue()).isTrue();
        CompletableFuture<Ran> rest = CompletableFuture.supplyAsync(
                () -> run("feed --member 6 --follow --limit 2 --json --cursor " + first.get("next_cursor")),
                Thread::startVirtualThread);
        json("transfer --from 6 --to 8 --amount 3");

        assertThat(first.findValuesAsString("amount")).containsExactly("-1");
        assertThat(rest.join()
                        .out
                        .lines()
                        .flatMap(page -> JsonMapper.shared().readTree(page).findValuesAsString("amount").stream()))
                .containsExactly("2", "-3");
    }

    @Test
    void anIssuerSeesItsAssetsEntriesHoldersAndHoldsAtOtherMembers() {
        json("asset define OATS@30 --issuer 30 --scale 1 --commodity oats --grade 2 --crop-year 2027 --measure tonnes");
        long farmer = json("account open --member 31 --asset OATS@30")
                .at("/accounts/0")
                .longValue();
        long lender = json("account open --member 32 --asset OATS@30")
                .at("/accounts/0")
                .longValue();
        json("asset issue OATS@30 --amount 9.5 --to " + farmer);
        json("transfer --from 31 --to 32 --amount 1");
        json("hold place --asset OATS@30 --amount 2.5 --from %d --to %d --poster %2$d --releaser %2$d"
                .formatted(farmer, lender));

        JsonNode first = json("feed --asset OATS@30 --limit 3");
        assertThat(first.findValuesAsString("kind")).containsExactly("open", "open", "issue");
        assertThat(run("feed --asset OATS@30 --follow --limit 1 --cursor "
                                + first.get("next_cursor").stringValue())
                        .out)
                .contains("hold", "-2.5");
        assertThat(json("asset holders OATS@30").findValuesAsString("balance")).containsExactly("7.0", "0.0");
        assertThat(json("hold list " + lender).findValuesAsString("remaining")).containsExactly("2.5");
        assertThat(json("hold list --side payer " + lender).get("holds")).isEmpty();
        assertThat(run("account list --member 31 --limit 2").out).contains("Go on with --cursor " + farmer);
        assertThat(json("account list --member 31 --all --cursor 32").findValuesAsString("asset"))
                .containsExactly("UNIT@0", "OATS@30");
    }

    /** Member 12 asks the first executor first. */
    @Test
    void aLyingIndexerChangesNothing() {
        json("transfer --from 12 --to 13 --amount 1");
        json("transfer --from 12 --to 13 --amount 2");
        json("node lie execution:0 false-entries");
        try (LocalNetwork network = LocalNetwork.open(dir)) {
            do {
                assertThat(json("statement 12").findValuesAsString("amount")).containsExactly("-1", "-2");
                assertThat(json("feed --member 12").findValuesAsString("amount"))
                        .containsExactly("-1", "-2");
            } while (liesTold(network) < PageFalsification.values().length);
        } finally {
            json("node lie execution:0");
        }
    }

    @Test
    void mistakesAreBadInput() {
        for (String line : List.of(
                "statement 100000",
                "statement 1 --from soon",
                "statement 1 --from -1h --to -2h",
                "statement 1 --out " + dir.resolve("statement.txt"),
                "feed",
                "feed --member 45",
                "feed --asset NONE@1",
                "feed --asset UNIT@0 --member 1",
                "feed --asset UNIT@0 --cursor 1.5",
                "asset holders NONE@1",
                "asset holders UNIT@0 --limit 0",
                "account list --member 1 --cursor x",
                "hold list 100000",
                "hold list 1 --side poster",
                "feed --member 1 --cursor -1")) {
            assertThat(run(line).exitCode).as(line).isEqualTo(ExitCode.BAD_INPUT);
        }
    }

    private static long liesTold(LocalNetwork network) {
        return network.status(List.of(NodeId.execution(0)), Duration.ofSeconds(30))
                .getFirst()
                .metrics()
                .getOrDefault(Lie.FALSE_ENTRIES.toldMetric(), 0L);
    }

    private JsonNode json(String line) {
        return run(line + " --json").json();
    }

    private Ran run(String line) {
        var out = new StringWriter();
        String[] words = Stream.concat(Stream.of(line.split(" ", -1)), Stream.of("--dir", dir.toString()))
                .toArray(String[]::new);
        int exitCode = Granary.commandLine().setOut(new PrintWriter(out)).execute(words);
        return new Ran(exitCode, out.toString());
    }
}
