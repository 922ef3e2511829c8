package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Disk;
import granary.protocol.port.DiskHeader;
import granary.protocol.port.Writes;
import granary.runtime.NodeProcess;
import granary.runtime.disk.BlockingStore;
import granary.runtime.disk.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the runbook for unreadable data, with real processes and stores. A changed record stands for a changed release. */
@Timeout(600)
class UnreadableDataIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(120);
    private static final int DISK_HEADER_TAG = 0;
    private static final int FINAL_BLOCKS_TAG = 7;
    private static final int FUTURE_FORMAT = DiskHeader.FORMAT + 1;

    @TempDir
    Path dir;

    @Test
    void everyOrdererStopsAndTheLedgerGoesOnOnceItsDataCanBeReadAgain() throws Exception {
        var granary = new Terminal(dir);
        granary.offline("up --accounts 100").done();
        try (LocalNetwork network = LocalNetwork.open(dir)) {
            granary.run("transfer --from 1 --to 2 --amount 5").done();
            List<NodeId> orderers = network.genesis().ordering().nodes();
            network.kill(orderers);

            for (NodeId node : orderers) {
                Path data = network.dataDir(node);
                boolean ofFormat = node.index() % 2 == 0;
                Writes undo = spoilLastRecord(data, ofFormat ? DISK_HEADER_TAG : FINAL_BLOCKS_TAG);
                assertThat(runUntilItStops("node", "run", "--config=" + network.configFile(node)))
                        .contains(
                                "this release cannot read its data",
                                ofFormat ? "is in format " + FUTURE_FORMAT : "cannot be decoded");
                assertThat(data.toFile().list()).noneMatch(name -> name.startsWith("damaged"));
                assertThat(granary.offline("inspect %s", node)
                                .json(ExitCode.REFUSED)
                                .get("unreadable"))
                        .isNotEmpty();
                write(data, undo);
            }
            startAndAwait(network, orderers);
            granary.run("transfer --from 1 --to 2 --amount 5").done();

            List<NodeId> one = orderers.subList(0, 1);
            network.kill(one);
            Path data = network.dataDir(one.getFirst());
            Files.move(data.resolve("db"), data.resolve("unreadable"));
            startAndAwait(network, one);
            assertThat(granary.run("balance 2").out()).contains("1000010");
        } finally {
            granary.offline("down").done();
        }
    }

    @Test
    void theUnitsDoNotRestartWhatCannotReadItsData() {
        for (String unit : List.of("granary@.service", "granary-gateway.service")) {
            assertThat(Path.of(System.getProperty("granary.root"), "deploy", unit))
                    .content()
                    .containsPattern("(?m)^RestartPreventExitStatus=" + NodeProcess.UNREADABLE_DATA + "$");
        }
    }

    @Test
    void aGenesisOfAnotherProtocolStopsANodeAndAGatewayForGood() throws Exception {
        try (LocalNetwork network =
                LocalNetwork.create(dir, new NetworkPlan(NetworkPlan.Size.SMALL, 10, 1, NetworkPlan.Signing.EACH))) {
            String genesis = Files.readString(network.genesisFile());
            Files.writeString(
                    network.genesisFile(),
                    genesis.replaceFirst("\"protocol_version\" *: *4", "\"charters\": [], \"protocol_version\": 5"));

            assertThat(runUntilItStops("node", "run", "--config=" + network.configFile(NodeId.storage(0))))
                    .contains("version 5 of the protocol");
            assertThat(runUntilItStops("gateway", "run", "--dir", dir.toString()))
                    .contains("version 5 of the protocol");
        }
    }

    private static void startAndAwait(LocalNetwork network, List<NodeId> nodes) {
        network.start(nodes, network.nodeProgram());
        assertThat(network.awaitReady(nodes, TIMEOUT)).isEmpty();
    }

    /** Puts the number of a future format in place of the table's last record, and returns the write that undoes that. */
    private static Writes spoilLastRecord(Path data, int tag) {
        Disk.Entry last;
        try (DataFolder folder = DataFolder.hold(data, Layer.ORDERING);
                BlockingStore store = folder.openToRead()) {
            last = store.last(new byte[] {(byte) tag}, new byte[] {(byte) (tag + 1)});
        }
        write(
                data,
                new Writes()
                        .put(
                                last.key().array(),
                                new LayoutWriter().i32(FUTURE_FORMAT).toArray()));
        return new Writes().put(last.key().array(), last.value().array());
    }

    private static void write(Path data, Writes writes) {
        try (DataFolder folder = DataFolder.hold(data, Layer.ORDERING);
                BlockingStore store = folder.open()) {
            store.apply(List.of(writes), true);
        }
    }

    /** Returns what the command printed. */
    private String runUntilItStops(String... words) throws IOException, InterruptedException {
        Terminal.Ended ended = new Terminal(dir).asProcess(TIMEOUT, words);
        assertThat(ended.exitCode()).as(ended.err()).isEqualTo(NodeProcess.UNREADABLE_DATA);
        return ended.err();
    }
}
