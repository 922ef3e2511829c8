package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.testkit.Slow;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The benchmark on small networks of real processes. */
@Timeout(900)
@Slow(seconds = 200)
class BenchIT {
    private static final int DUE = 4;
    private static final int SAVED = 6;
    private static final int OUTCOME = 7;
    private static final int HEIGHT = 8;
    private static final int POSITION = 9;

    private static final String ODD_ROWS = """
            at_us,id,from,to,amount,after
            0,1,1,2,1000,
            0,2,2,3,2000,1
            0,3,1,3,1,2
            0,1,1,2,1000,
            0,1,1,2,999,1
            0,4,4,500,1,
            0,5,4,-1,1,
            0,6,4,4,1,
            0,7,4,5,-9223372036854775808,
            0,8,-4,5,1,
            0,9,500,5,1,
            """;

    // A small network survives one fault in each layer, and a node that lost its disk is that one until it is ready.
    private static final String FAULTS = """
            at_ms,action,target,duration_ms
            500,kill,ordering:leader,1000
            1000,pause,disperser:0,1500
            1500,wipe,execution:1,500
            3000,rollback,execution:1,500
            """;

    @TempDir
    Path folder;

    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    @Test
    void nodesThatAreReplacedAtOneTimeShareAnAmendment() throws IOException {
        Files.writeString(folder.resolve("faults.csv"), """
                at_ms,action,target,duration_ms
                0,replace,ordering:0,0
                0,replace,disperser:0,0
                0,replace,execution:0,0
                """);

        JsonNode summary = bench("--accounts 500 --rate 50 --duration 15 --seed 1 --faults @faults.csv");

        assertThat(err.toString()).contains("epoch 1 has begun").doesNotContain("epoch 2");
        assertThat(summary.get("unanswered").asInt()).isZero();
        assertThat(summary.get("not_ready")).isEmpty();
    }

    @Test
    void aTraceGetsItsOutcomesWhileNodesFail() throws IOException {
        String steadyRows = IntStream.range(0, 250)
                .mapToObj(row -> "%d,%d,%d,%d,1,\n".formatted(20_000 * row, 100 + row, 10 + row, 11 + row))
                .collect(Collectors.joining());
        Files.writeString(folder.resolve("trace.csv"), ODD_ROWS + steadyRows + "5000000,1,1,2,1000,\n");
        Files.writeString(folder.resolve("faults.csv"), FAULTS);

        JsonNode summary = bench("--accounts 500 --opening-balance 1000 --trace @trace.csv --faults @faults.csv");

        List<String[]> rows = table("transfers.csv");
        assertThat(rows.subList(0, 11))
                .extracting(row -> row[OUTCOME])
                .containsExactly(
                        "settled",
                        "settled",
                        "refused:insufficient-funds",
                        "settled",
                        "refused:conflict",
                        "refused:unknown-account",
                        "refused:unknown-account",
                        "refused:same-account",
                        "refused:bad-amount",
                        "refused:unknown-origin",
                        "refused:unknown-origin");
        assertThat(List.of(place(rows.get(3)), place(rows.getLast()))).containsOnly(place(rows.getFirst()));
        assertThat(rows.get(2)[DUE]).isEqualTo(rows.get(1)[SAVED]);
        assertThat(table("balances.csv").subList(0, 6))
                .extracting(row -> row[1])
                .containsExactly("1000", "0", "0", "3000", "1000", "1000");
        assertThat(table("roots.csv").stream().map(row -> row[0]).distinct()).hasSize(4);
        assertThat(summary.get("saved").asInt()).isEqualTo(262);
        assertThat(summary.get("signatures").asInt())
                .as("a retry is not signed again")
                .isEqualTo(260);
        assertThat(summary.get("transaction_bytes").asLong()).isEqualTo(260 * 500);
        assertThat(summary.get("dispersed_bytes").asLong()).isGreaterThanOrEqualTo(260 * 500);
        assertThat(summary.get("disk_bytes").get("storage").asLong()).isGreaterThan(260 * 500);
        assertThat(summary.get("faults")).hasSize(4);
        assertThat(summary.get("not_ready")).isEmpty();
        assertThat(folder.resolve("out/report.html"))
                .content()
                .contains("<svg", "disperser:0")
                .doesNotContain("http");
        assertThat(folder.resolve("network")).doesNotExist();
        assertThat(ProcessHandle.current().children().filter(ProcessHandle::isAlive))
                .isEmpty();
    }

    @Test
    void keyedTransfersSettleOnceWhileNodesFail() throws IOException {
        Files.writeString(folder.resolve("faults.csv"), FAULTS);

        JsonNode summary = bench("--keyed --accounts 500 --rate 100 --duration 5 --faults @faults.csv");

        int offered = summary.get("offered").asInt();
        assertThat(summary.get("outcomes").get("settled").asInt()).isEqualTo(offered);
        assertThat(summary.get("signatures").asInt())
                .as("members sign claims beside the accounts' signatures")
                .isGreaterThan(offered);
    }

    @Test
    void linksAndTheirFaultsHoldUpRealNodesAndMembers() throws IOException {
        Files.writeString(folder.resolve("faults.csv"), """
                at_ms,action,target,duration_ms
                0,delay:700,member:0,2000
                2000,delay:1000,execution:0-3,2000
                """);

        bench("--accounts 500 --rate 200 --duration 3 --links 40:100 --faults @faults.csv");

        assertThat(table("transfers.csv")).allSatisfy(row -> {
            long dueMillis = Long.parseLong(row[DUE]) / 1000;
            long savedMillis = Long.parseLong(row[SAVED]) / 1000;
            // Member to storage, to ordering, to execution, and back.
            assertThat(savedMillis - dueMillis).isGreaterThanOrEqualTo(4 * 20);
            if (dueMillis > 500 && Long.parseLong(row[1]) % 45 == 0) {
                assertThat(savedMillis).isGreaterThanOrEqualTo(Math.min(dueMillis + 700, 2000));
            }
            if (dueMillis > 2500) {
                assertThat(savedMillis).isGreaterThanOrEqualTo(dueMillis + 1000);
            }
        });
    }

    @Test
    void membersTellTheirLiesBesideTheirShareOfTheLoad() throws IOException {
        Files.writeString(folder.resolve("faults.csv"), """
                at_ms,action,target,duration_ms
                0,lie:flood@10,member:42,2000
                0,lie:hoard@3,member:43,2000
                """);

        JsonNode summary = bench("--accounts 500 --rate 200 --duration 3 --faults @faults.csv");

        assertThat(summary.get("lies"))
                .hasSize(2)
                .allSatisfy(lie -> assertThat(lie.get("told").asLong()).isPositive());
        assertThat(summary.get("saved")).isEqualTo(summary.get("offered"));
    }

    @Test
    void aRunningNetworkIsUsedAsItIsAndLeftRunning() throws IOException {
        try {
            assertThat(granary("up --accounts 200 --signing shared"))
                    .as(err::toString)
                    .isZero();
            assertThat(granary("transfer --from 1 --to 2 --amount 77"))
                    .as(err::toString)
                    .isZero();
            assertThat(granary("bench --signing each --out @out")).isEqualTo(ExitCode.BAD_INPUT);

            JsonNode summary = bench("--rate 100 --duration 2 --dump 1:3:500 --bytes 700");

            assertThat(table("start-balances.csv").get(2)[1]).endsWith("077");
            assertThat(summary.get("outcomes").get("settled")).isEqualTo(summary.get("offered"));
            assertThat(summary.get("signatures").asInt())
                    .isLessThan(summary.get("offered").asInt());
            assertThat(granary("balance 1")).as(err::toString).isZero();

            assertThat(granary("account freeze 3")).as(err::toString).isZero();
            summary = bench("--rate 100 --duration 4 --dump 1:3:50 --trades-per-second 30");

            assertThat(summary.get("outcomes").get("refused:account-frozen").asInt())
                    .isPositive();
            for (String metric : List.of("settled", "record_reads", "feed_entries", "statements")) {
                assertThat(summary.get("side_load").get(metric).asInt())
                        .as(metric)
                        .isPositive();
            }

            assertThat(granary("amend --admit Orchard --rekey-member 1"))
                    .as(err::toString)
                    .isZero();
            summary = bench("--rate 100 --duration 2 --keyed");
            assertThat(summary.get("saved")).isEqualTo(summary.get("offered"));
        } finally {
            granary("down");
        }
    }

    @Test
    void aMalformedTraceIsNamedBeforeAnythingStarts() throws IOException {
        Files.writeString(folder.resolve("trace.csv"), ODD_ROWS + "0,10,1,2,many,\n");

        assertThat(granary("bench --trace @trace.csv --out @out")).isEqualTo(ExitCode.BAD_INPUT);

        assertThat(err.toString()).contains("trace.csv, line 13: amount");
        assertThat(folder.resolve("network")).doesNotExist();
        assertThat(folder.resolve("out")).doesNotExist();
    }

    @Test
    void tradesAmongOpenedAccountsAreMeasuredAndReplayed() throws IOException {
        JsonNode summary =
                bench("--accounts 500 --opened --popularity uniform --rate 100 --lien-trades 50 --duration 3");

        JsonNode trades = summary.get("lien_trades");
        assertThat(trades.get("outcomes").get("settled").asInt())
                .isEqualTo(trades.get("offered").asInt())
                .isGreaterThan(100);
        assertThat(summary.get("worst_p99_ms").asDouble())
                .isGreaterThanOrEqualTo(trades.get("worst_p99_ms").asDouble());

        Path record = folder.resolve("out/trades.csv");
        Files.write(record, Files.readAllLines(record).stream().limit(100).toList());
        assertThat(granary("check @out"))
                .as("the final register shows trades that are now unrecorded")
                .isEqualTo(1);
    }

    private JsonNode bench(String options) {
        int exitCode = granary("bench --json --out @out --warmup 2 --reads-per-second 20 " + options);
        assertThat(exitCode).as("%s%s", err, out).isZero();
        JsonNode summary = JsonMapper.shared().readTree(out.toString());
        assertThat(summary).isEqualTo(JsonMapper.shared().readTree(folder.resolve("out/summary.json")));
        assertThat(summary.get("unanswered").asInt()).isZero();
        assertThat(summary.get("reads").asInt()).isPositive();
        for (String metric : List.of("cpu_seconds", "sent_bytes", "max_rss_bytes")) {
            assertThat(summary.get(metric)).as(metric).hasSize(4).allMatch(ofLayer -> ofLayer.asDouble() > 0);
        }
        return summary;
    }

    /** A word that starts with {@code @} names a file in the test's folder. */
    private int granary(String line) {
        out.getBuffer().setLength(0);
        String[] words = List.of((line + " --dir @network").split(" ")).stream()
                .map(word ->
                        word.startsWith("@") ? folder.resolve(word.substring(1)).toString() : word)
                .toArray(String[]::new);
        return Granary.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(words);
    }

    private List<String[]> table(String name) throws IOException {
        return Files.readAllLines(folder.resolve("out").resolve(name)).stream()
                .skip(1)
                .map(line -> line.split(",", -1))
                .toList();
    }

    private static String place(String[] row) {
        return row[HEIGHT] + "/" + row[POSITION];
    }
}
