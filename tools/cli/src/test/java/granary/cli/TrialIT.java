package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.protocol.transaction.Operation;
import granary.testbed.bench.load.Load;
import granary.testbed.bench.load.LoadGenerator;
import granary.testbed.bench.load.LoadShape;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A trial from its list of hosts to its checked record, with every host on loopback. */
@Timeout(900)
class TrialIT {
    private static final List<String> NODE_HOSTS = List.of("a", "b", "c", "d");
    /** Long enough for a slow machine to connect and read the balances. */
    private static final int LEAD_SECONDS = 30;

    @TempDir
    Path folder;

    private record Result(int code, String out, String err) {
        JsonNode json() {
            assertThat(code).as(out + err).isZero();
            return JsonMapper.shared().readTree(out);
        }
    }

    @AfterEach
    void stopNodes() {
        NODE_HOSTS.forEach(host -> LocalNetwork.stopAll(folder.resolve("trial/" + host)));
    }

    @Test
    void twoLoadMachinesMakeOneRecordWhileNodesStopAndLie() throws IOException {
        found();
        assertThat(granary("balance 1 --dir @trial/a").err()).contains("only runs nodes");
        assertThat(granary("node start storage:1 --dir @trial/a").err()).contains("from another folder");
        NODE_HOSTS.forEach(host -> granary("up --dir @trial/%s --data @disk-%s".formatted(host, host))
                .json());
        granary("up --dir @trial/x").json();
        assertThat(folder.resolve("disk-a/storage-0")).isNotEmptyDirectory();
        assertThat(granary("status --dir @trial/b").json().get("nodes").findValuesAsString("state"))
                .hasSize(12)
                .containsOnly("ready");

        granary("node lie execution:1 false-root --dir @trial/b").json();
        granary("node stop ordering:2 --dir @trial/c").json();
        long zero = Instant.now().getEpochSecond() + LEAD_SECONDS;
        String load = "bench --rate 100 --duration 5 --warmup 2 --reads-per-second 40 --start-at " + zero;
        Stream.of(" --share 1/2 --dir @trial/x --out @one", " --share 2/2 --dir @trial/y --out @two")
                .map(share -> CompletableFuture.supplyAsync(() -> granary(load + share), Thread::startVirtualThread))
                .toList()
                .forEach(share -> share.join().json());

        assertThat(granary("merge --dir @trial/x --out @all @one").err()).contains("needs every share");
        assertThat(granary("merge --dir @trial/x --out @all @one @two").code())
                .as("an undeclared liar is a violation")
                .isEqualTo(ExitCode.REFUSED);
        Files.writeString(folder.resolve("faults.csv"), "0,lie:false-root,execution:1,5000\n");
        JsonNode summary = granary("merge --dir @trial/x --out @all --faults @faults.csv @two @one")
                .json();

        assertThat(summary.get("saved").asInt())
                .isEqualTo(summary.get("offered").asInt());
        assertThat(summary.get("balances_checked").asBoolean()).isTrue();
        assertThat(summary.get("clock_skew_ms").asDouble()).isPositive();
        assertThat(summary.at("/cpu_seconds/storage").asDouble()).isPositive();
        assertThat(summary.get("dispersed_bytes").asLong())
                .isPositive()
                .isGreaterThanOrEqualTo(summary.get("transaction_bytes").asLong());
        assertThat(summary.at("/lies/execution:false-root/told").asLong()).isPositive();
        assertThat(summary.get("not_ready").valueStream().map(JsonNode::asString))
                .contains("ordering:2");
        assertIsTheLoadOfOneMachine(Files.readAllLines(folder.resolve("all/transfers.csv")));
    }

    private void found() throws IOException {
        String nodeHosts =
                NODE_HOSTS.stream().map(host -> host + ",127.0.0.1,1,1,1\n").collect(Collectors.joining());
        Files.writeString(folder.resolve("hosts.csv"), nodeHosts + "x,127.0.0.1,0,0,0\ny,127.0.0.1,0,0,0\n");
        granary("trial @hosts.csv --out @trial --accounts 500 --first-port 0 --liars")
                .json();
        assertThat(folder.resolve("trial/a/nodes").toFile().list())
                .containsOnly("ordering-0", "storage-0", "execution-0");
        assertThat(folder.resolve("trial/a/secret")).doesNotExist();
        assertThat(folder.resolve("trial/x/nodes")).doesNotExist();
    }

    private static void assertIsTheLoadOfOneMachine(List<String> lines) {
        Load whole =
                new LoadGenerator(500, 1).generate(new LoadShape(100, 5, List.of(), List.of()), 1_000_000_000_000L);
        assertThat(lines).hasSize(whole.rows() + 1);
        for (int row = 0; row < whole.rows(); row++) {
            Operation.Transfer transfer = whole.transfer(row);
            assertThat(lines.get(row + 1))
                    .startsWith("%d,%d,%d,%d,%d,"
                            .formatted(
                                    row + 1, transfer.from(), transfer.to(), transfer.amount(), whole.atMicros(row)));
        }
    }

    /** An @ stands for the test's folder. */
    private Result granary(String words) {
        var out = new StringWriter();
        var err = new StringWriter();
        String[] arguments = Stream.of((words + " --json").split(" ", -1))
                .map(word -> word.replace("@", folder + "/"))
                .toArray(String[]::new);
        int code = Granary.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(arguments);
        return new Result(code, out.toString(), err.toString());
    }
}
