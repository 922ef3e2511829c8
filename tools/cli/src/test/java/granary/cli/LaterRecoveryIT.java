package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.LocalNetwork;
import granary.protocol.genesis.NodeId;
import granary.runtime.disk.Folders;
import granary.testkit.Slow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands of a joint recovery work once the committees are no longer those of genesis. */
@Slow(seconds = 90)
@Timeout(900)
class LaterRecoveryIT {
    @Test
    void everyOrdererIsWipedAfterBothLayersHaveGrownAndLostANode(@TempDir Path dir) throws Exception {
        try (var ledger = new OldLedger(dir)) {
            Terminal granary = ledger.granary;
            ledger.up();
            granary.offline("amend --replace ordering:4,execution:4 --expel ordering:0,execution:0")
                    .done();

            try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
                List<NodeId> orderers = network.epoch().ordering().seated();
                network.kill(orderers);
                for (NodeId node : orderers) {
                    Folders.delete(network.dataDir(node));
                    Files.createDirectory(network.dataDir(node));
                }
                network.start(orderers, network.nodeProgram());
                orderers.forEach(node -> granary.offline("node start %s", node).done());
                network.stop(orderers);
                orderers.forEach(node -> granary.offline(
                                "node report --config %s --out ~/%d.json", network.configFile(node), node.index())
                        .done());
                String reports = orderers.stream()
                        .map(node -> "~/" + node.index() + ".json")
                        .collect(Collectors.joining(" "));

                JsonNode survey = granary.offline("node survey --out ~/survey.json %s", reports)
                        .done();
                orderers.forEach(node -> granary.offline(
                                "node recover --config %s --survey ~/survey.json %s", network.configFile(node), reports)
                        .done());

                assertThat(survey.get("keep_stopped")).isEmpty();
                network.start(orderers, network.nodeProgram());
            }
            granary.run("transfer --from 190 --to 191 --amount 7").done();
        }
    }
}
