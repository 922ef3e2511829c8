package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.protocol.genesis.NodeId;
import granary.runtime.disk.Folders;
import granary.testkit.Slow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A forced plan is checked against the executors before any of them gets it. */
@Slow(seconds = 90)
@Timeout(900)
class ForcedPlanIT {
    /** B2500 and B2620. */
    @Test
    void aForcedPlanIsNotEnactedAgainstAnExecutorThatHasComeBackWithMore(@TempDir Path dir) throws Exception {
        try (var ledger = new OldLedger(dir)) {
            Terminal granary = ledger.granary;
            ledger.up();
            Path stop = granary.dir().resolve("stop.json");
            Path plan = granary.dir().resolve("forced-plan.json");
            granary.offline("recovery draft --out %s", stop).done();
            OvertakenPlanIT.signByAll(granary, stop);
            NodeId intact = NodeId.execution(3);
            try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
                network.killAll();
                List<NodeId> others = network.nodes().stream()
                        .filter(node -> !node.equals(intact))
                        .toList();
                for (NodeId node : others) {
                    Folders.delete(network.dataDir(node));
                    Files.createDirectory(network.dataDir(node));
                }
                startAndAwaitAnswers(network, others);

                Terminal.Ended planned = granary.offline("recovery stop %s --force --out %s", stop, plan);
                planned.done();
                OvertakenPlanIT.signByAll(granary, plan);
                startAndAwaitAnswers(network, List.of(intact));

                assertThat(granary.offline("recovery enact %s", plan)
                                .json(ExitCode.REFUSED)
                                .get("error")
                                .asString())
                        .contains("execution:3", "'recovery stop --without'", "'recovery enact' --without");
                assertThat(planned.err()).contains("WARNING: [execution:3] gave no report");
                granary.offline("recovery enact %s --without execution:3", plan).done();

                while (!network.status(List.of(intact), Duration.ofSeconds(2))
                        .getFirst()
                        .detail()
                        .contains("given-up")) {
                    var _ = network.awaitReady(List.of(intact), Duration.ofMillis(200));
                }
                network.killAll();
            }

            Path list = dir.resolve("given-up.csv");
            assertThat(granary.offline("recovery given-up execution:0 --out %s", list)
                            .json(ExitCode.DONE)
                            .get("transactions")
                            .asInt())
                    .isZero();
            int given = granary.offline("recovery given-up execution:3 --out %s", list)
                    .json(ExitCode.DONE)
                    .get("transactions")
                    .asInt();
            assertThat(Files.readAllLines(list)).hasSize(given + 1).anyMatch(row -> row.endsWith(",settled"));
        }
    }

    private static void startAndAwaitAnswers(LocalNetwork network, List<NodeId> nodes) {
        network.start(nodes, network.nodeProgram());
        while (network.status(nodes, Duration.ofSeconds(2)).stream()
                .anyMatch(report -> report.version().isEmpty())) {
            var _ = network.awaitReady(nodes, Duration.ofMillis(200));
        }
    }
}
