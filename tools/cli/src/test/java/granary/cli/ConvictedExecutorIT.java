package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.client.NodeQueries;
import granary.localnet.LocalAmendment;
import granary.localnet.LocalMemberChange;
import granary.localnet.LocalNetwork;
import granary.protocol.genesis.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An executor signs false roots, and goes on saying that it is ready. */
@Timeout(300)
class ConvictedExecutorIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(120);

    @Test
    void statusCountsItAmongTheFaultsOfItsLayer(@TempDir Path dir) throws TimeoutException {
        var granary = new Terminal(dir);
        try {
            granary.offline("up --liars --accounts 100").done();
            granary.offline("node lie execution:3 false-root").done();
            JsonNode status;
            do {
                granary.run("transfer --from 1 --to 2 --amount 1").done();
                status = granary.offline("status").done();
            } while (status.get("convicted").isEmpty());

            assertThat(status.get("convicted").valueStream().map(JsonNode::asString))
                    .containsExactly("execution:3");
            assertThat(status.at("/layers/2/faults_to_spare").asInt()).isLessThanOrEqualTo(0);
            assertALeaverStillGivesItsEvidence(granary);
        } finally {
            granary.offline("down").done();
        }
    }

    private static void assertALeaverStillGivesItsEvidence(Terminal granary) throws TimeoutException {
        try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
            NodeId witness = NodeId.execution(0);
            var queries = new NodeQueries(
                    network.operator(), network.operator().directory().verifier());
            while (queries.evidence(witness, TIMEOUT).join().isEmpty()) {
                granary.run("transfer --from 1 --to 2 --amount 1").done();
            }
            assertThat(new LocalAmendment(network, _ -> {}, TIMEOUT, _ -> {})
                            .enact(
                                    Set.of(),
                                    Set.of(witness),
                                    OptionalInt.empty(),
                                    LocalMemberChange.NONE,
                                    OptionalInt.empty()))
                    .isEmpty();
            network.kill(network.epoch().execution().seated());
        }

        assertThat(granary.offline("evidence").done().findValuesAsString("accused"))
                .contains("execution:3");
    }
}
