package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.localnet.LocalNetwork;
import granary.protocol.genesis.NodeId;
import granary.runtime.DirectorySource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class MovedNodeIT {
    private static final NodeId MOVED = NodeId.storage(0);

    /** {@code node replace} fetches in the same way, and makes its folder from the result. */
    @Test
    void aFetchHasEveryAddressThatTheNodesKnow(@TempDir Path dir) throws IOException {
        var granary = new Terminal(dir.resolve("network"));
        granary.offline("up --accounts 100").done();
        try (LocalNetwork network = LocalNetwork.open(granary.dir())) {
            List<NodeId> orderers = network.genesis().ordering().nodes();
            network.stop(network.nodes());
            granary.offline("node move --config %s --address 127.0.0.1:1", network.configFile(MOVED))
                    .done();
            network.start(orderers, network.nodeProgram());
            assertThat(network.awaitReady(orderers, Duration.ofMinutes(3))).isEmpty();

            for (int member = 0; member < 20; member++) {
                Terminal unaware = Terminal.ofMember(dir.resolve("member-" + member), network, member);
                unaware.offline("charter fetch").done();

                assertThat(DirectorySource.besideGenesis(
                                        network.genesis(), unaware.dir().resolve("genesis.json"))
                                .directory()
                                .signedAddressOf(network.genesis().keyOf(MOVED)))
                        .isPresent();
            }
        } finally {
            granary.offline("down").done();
        }
    }
}
