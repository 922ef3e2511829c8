package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalGateway;
import granary.localnet.LocalNetwork;
import granary.localnet.NodeProgram;
import granary.protocol.genesis.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What an operator sees of one small network of real processes: while it is well, while it fails, and once it is stopped. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(900)
class WatchingIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(180);
    private static final String LAYER_ALERTS = "ALERTS{alertstate=\"firing\", layer!=\"\", severity=\"page\"}";

    private Terminal granary;
    private LocalNetwork network;

    private interface Check {
        void run() throws IOException;
    }

    @BeforeAll
    void up(@TempDir Path dir) {
        granary = new Terminal(dir);
        granary.offline("up --accounts 100").done();
        network = LocalNetwork.open(dir);
        assertThat(network.awaitReady(network.genesis().nodes(), TIMEOUT)).isEmpty();
    }

    @AfterAll
    void down() {
        LocalNetwork.stopAll(granary.dir());
        network.close();
    }

    @Test
    @Order(1)
    void whileAllIsWellTheLogsSayOnlyThatNodesStartedAndHowTheyAre() throws IOException {
        granary.run("transfer --from 1 --to 2 --amount 5").done();
        for (NodeId node : network.genesis().nodes()) {
            assertThat(Files.readAllLines(network.logFile(node)))
                    .anyMatch(line -> line.contains(node + " is ready"))
                    .allMatch(
                            line -> line.matches(
                                    "\\S+ INFO (" + node
                                            + " is |Signatures ).*|WARNING: Using incubator.*|Picked up .*|\\d+ compiler directives added"));
        }
    }

    @Test
    @Order(2)
    void everyPageIsCleanAndHasEveryMetricThatTheRulesAndTheDashboardName() throws IOException, InterruptedException {
        var urls = new ArrayList<>(granary.offline("status").done().findValuesAsString("metrics"));
        assertThat(urls).hasSize(12).doesNotHaveDuplicates().allMatch(url -> url.startsWith("http://127.0.0.1:"));
        urls.add(new LocalGateway(granary.dir()).url().orElseThrow() + "/metrics");
        var pages = new StringBuilder();
        for (String url : urls) {
            String page = Prometheus.read(url);
            Prometheus.promtool(page, "check", "metrics");
            pages.append(page);
        }
        String queries = AlertRulesIT.read("alerts.yml") + AlertRulesIT.read("grafana-dashboard.json");
        assertThat(AlertRulesIT.all("# TYPE (\\w+)", pages.toString()))
                .containsAll(AlertRulesIT.all("(granary_\\w+?)(?:_bucket)?\\b", queries));
    }

    @Test
    @Order(3)
    void theDashboardHasDataAndAlertsFireAndClearForTheWholeNetworkAndForOneNodeAlone(@TempDir Path dir)
            throws IOException {
        try (var prometheus = new Prometheus(
                dir,
                granary.offline("status --targets").out(),
                new LocalGateway(granary.dir()).url().orElseThrow())) {
            eventually(() -> {
                granary.run("transfer --from 1 --to 2 --amount 5").done();
                for (String query : dashboardQueries()) {
                    assertThat(prometheus.query(query)).as(query).isNotEmpty();
                }
            });
            assertThat(prometheus.query(LAYER_ALERTS)).isEmpty();

            List<NodeId> killed =
                    List.of(NodeId.storage(3), NodeId.execution(1), NodeId.execution(2), NodeId.execution(3));
            network.kill(killed);
            network.pause(List.of(NodeId.ordering(1)));
            eventually(() -> {
                for (String job : List.of("granary", "granary-lone")) {
                    assertThat(layerAlerts(prometheus, job))
                            .containsExactlyInAnyOrder(
                                    "GranaryOneMoreFaultStopsLayer ordering",
                                    "GranaryOneMoreFaultStopsLayer storage",
                                    "GranaryLayerStopped execution");
                }
            });

            network.resume(List.of(NodeId.ordering(1)));
            network.start(killed, NodeProgram.PRODUCTION);
            eventually(() -> {
                assertThat(prometheus.query("granary:faults_to_spare == 1")).hasSize(2 * 3);
                assertThat(prometheus.query(LAYER_ALERTS)).isEmpty();
            });
        }
    }

    @Test
    @Order(4)
    void inspectRefusesARunningNodeAndChangesNothingOfAKilledOne() throws IOException {
        granary.offline("inspect storage:0").wasBadInput("a node is running", "Stop it first");
        granary.offline("inspect ~/jvm").wasBadInput("holds no node's data");
        long height = granary.run("transfer --from 1 --to 2 --amount 5")
                .done()
                .get("height")
                .asLong();
        eventually(() -> assertThat(network.status()).allMatch(report -> report.height() > height + 1));
        network.kill(network.genesis().nodes());

        for (NodeId node : List.of(NodeId.ordering(0), NodeId.storage(0), NodeId.execution(0))) {
            Map<Path, String> before = contents(network.dataDir(node));
            JsonNode found =
                    granary.offline("inspect %s", network.dataDir(node)).done();

            assertThat(found.get("node").asString()).isEqualTo(node.toString());
            assertThat(found.get("network").asString())
                    .isEqualTo(network.genesis().network().toString());
            assertThat(found.get("height").asLong()).isGreaterThanOrEqualTo(height);
            assertThat(found.get("tables").propertyNames()).containsAnyOf("final_blocks", "pieces", "results");
            assertThat(contents(network.dataDir(node))).isEqualTo(before);
        }
    }

    @Test
    @Order(5)
    void inspectShowsAFenceThatIsAwaitedAndFindsDamage() throws IOException {
        network.kill(network.genesis().nodes());
        granary.offline("node fence ordering:2").done();
        assertThat(granary.offline("inspect ordering:2")
                        .done()
                        .get("awaiting_a_fence")
                        .asLong())
                .isOne();

        Path table = files(network.dataDir(NodeId.ordering(2))).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .findFirst()
                .orElseThrow();
        byte[] bytes = Files.readAllBytes(table);
        bytes[bytes.length / 4] ^= 1;
        Files.write(table, bytes);
        assertThat(granary.offline("inspect ordering:2").json(ExitCode.REFUSED).get("damage"))
                .isNotEmpty();
    }

    @Test
    @Order(6)
    void noLogHoldsAKeyOrTheToken() throws IOException {
        List<Path> files = files(granary.dir());
        var secrets = new ArrayList<String>();
        for (Path file : files) {
            if (Stream.of("key", "secret", "token").anyMatch(file::endsWith)) {
                secrets.add(Files.readString(file).strip().substring(0, 16));
            }
        }
        assertThat(secrets).hasSize(12 + 2);
        for (Path log : files.stream().filter(file -> file.endsWith("log")).toList()) {
            assertThat(Files.readString(log)).doesNotContain(secrets);
        }
    }

    private static List<String> dashboardQueries() throws IOException {
        List<String> queries = JsonMapper.shared()
                .readTree(AlertRulesIT.read("grafana-dashboard.json"))
                .findValuesAsString("expr");
        assertThat(queries).isNotEmpty();
        return queries.stream()
                .map(query -> query.replace("$job", "granary").replace("$__rate_interval", "1m"))
                .toList();
    }

    private static List<String> layerAlerts(Prometheus prometheus, String job) throws IOException {
        return prometheus.query(LAYER_ALERTS).stream()
                .map(series -> series.get("metric"))
                .filter(labels -> labels.get("job").asString().equals(job))
                .map(labels -> labels.get("alertname").asString() + " "
                        + labels.get("layer").asString())
                .toList();
    }

    private static Map<Path, String> contents(Path folder) throws IOException {
        var contents = new TreeMap<Path, String>();
        for (Path file : files(folder)) {
            contents.put(file, Files.getLastModifiedTime(file) + " " + Arrays.hashCode(Files.readAllBytes(file)));
        }
        return contents;
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> all = Files.walk(folder)) {
            return all.filter(Files::isRegularFile).toList();
        }
    }

    private static void eventually(Check check) throws IOException {
        Instant deadline = Instant.now().plus(TIMEOUT);
        while (true) {
            try {
                check.run();
                return;
            } catch (AssertionError | IOException notYet) {
                if (Instant.now().isAfter(deadline)) {
                    throw notYet;
                }
                LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
            }
        }
    }
}
