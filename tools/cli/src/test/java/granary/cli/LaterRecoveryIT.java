package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.protocol.genesis.NodeId;
import granary.runtime.disk.Folders;
import granary.testkit.Slow;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A recovery works once the committees are no longer those of genesis. */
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
            }
            assertThat(granary.offline("amend --recover").done().get("epoch").asLong())
                    .isEqualTo(2);
            granary.run("transfer --from 190 --to 191 --amount 7").done();

            try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
                network.killAll();
                for (NodeId node : network.epoch().ordering().seated()) {
                    Folders.delete(network.dataDir(node));
                }
            }
            assertThat(granary.offline("up").json(ExitCode.UNKNOWN).get("error").asString())
                    .contains("too many orderers have lost");
            granary.offline("amend --recover").done();
            assertThat(granary.run("audit").done().get("ok").asBoolean()).isTrue();
        }
    }
}
