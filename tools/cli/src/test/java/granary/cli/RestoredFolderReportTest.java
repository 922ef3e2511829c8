package granary.cli;

import static org.assertj.core.api.Assertions.assertThat;

import granary.cli.terminal.ExitCode;
import granary.localnet.LocalNetwork;
import granary.localnet.NetworkPlan;
import granary.member.node.NodeConfig;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.VoteMark.Stamp;
import granary.runtime.NodeFiles;
import granary.runtime.disk.Folders;
import granary.testbed.bench.fault.DiskImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An orderer's whole folder was copied to {@code backup}, and the orderer has written its vote mark since. */
class RestoredFolderReportTest {
    private static final NodeId ORDERER = NodeId.ordering(0);

    private final Terminal granary;
    private final Path home;
    private final Path backup;

    RestoredFolderReportTest(@TempDir Path dir) throws IOException {
        granary = new Terminal(dir);
        var plan = new NetworkPlan(NetworkPlan.Size.SMALL, 1, 1, NetworkPlan.Signing.SHARED);
        try (var network = LocalNetwork.create(dir, plan)) {
            home = network.configFile(ORDERER).resolveSibling("");
            backup = home.resolveSibling("backup");
            NodeFiles files = NodeConfig.read(network.configFile(ORDERER)).files();
            DiskImage.copy(home, backup);
            Files.copy(
                    files.keyFile(),
                    backup.resolve("key"),
                    StandardCopyOption.REPLACE_EXISTING,
                    StandardCopyOption.COPY_ATTRIBUTES);
            files.voteMark(network.genesis().network(), ORDERER).write(Stamp.FIRST);
        }
    }

    @Test
    void aCopyAtAnotherPathIsNotWholeAndReportingOnItLeavesTheOriginalWhole() {
        assertThat(isWhole(backup)).isFalse();

        assertThat(isWhole(home)).isTrue();
    }

    @Test
    void reportingOnACopyThatHasNoMarkLeavesTheOriginalWhole() throws IOException {
        Files.delete(NodeFiles.voteMarkIn(backup, ORDERER));

        assertThat(isWhole(backup)).isFalse();

        assertThat(isWhole(home)).isTrue();
    }

    @Test
    void aFolderWhoseMarkIsOldIsNotWholeEvenAfterOtherReports() throws IOException {
        Folders.delete(home);
        Files.move(backup, home);

        assertThat(isWhole(home)).isFalse();
        assertThat(isWhole(home)).isFalse();
    }

    private boolean isWhole(Path folder) {
        return granary.offline("node report --config %s/node.toml --out ~/report.json", folder)
                .json(ExitCode.DONE)
                .get("whole")
                .asBoolean();
    }
}
