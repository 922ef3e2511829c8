package granary.testbed.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.testbed.liar.Lie;
import granary.testbed.liar.Plot;
import granary.testbed.liar.PlotFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SwitchboardTest {
    private static final NodeId FIRST = NodeId.storage(0);
    private static final NodeId SECOND = NodeId.ordering(3);

    @TempDir
    Path folder;

    @Test
    void eachNodeWithASwitchOnKnowsOfTheOthersAndOneSwitchedOffLearnsOfIt() throws IOException {
        Files.createDirectories(dataDir(FIRST));
        Files.createDirectories(dataDir(SECOND));
        var switchboard = new Switchboard(this::dataDir);
        assertThat(plotOf(FIRST)).isEqualTo(Plot.NONE);

        switchboard.set(FIRST, new TreeSet<>(List.of("lie:disperser-withhold", "isolate")));
        switchboard.set(SECOND, new TreeSet<>(List.of("isolate")));

        Plot plot = plotOf(FIRST);
        assertThat(plot).isEqualTo(plotOf(SECOND));
        assertThat(plot.tellersOf(Lie.DISPERSER_WITHHOLD)).containsExactly(FIRST);
        assertThat(plot.tellersOf(Lie.WITHHOLD)).isEmpty();
        assertThat(plot.isolates(SECOND)).isTrue();
        assertThat(plot.isLying(SECOND)).isFalse();

        switchboard.set(FIRST, new TreeSet<>());
        assertThat(plotOf(FIRST).switchesOf(FIRST)).isEmpty();
    }

    private Plot plotOf(NodeId node) {
        return new PlotFile(dataDir(node)).get();
    }

    private Path dataDir(NodeId node) {
        return folder.resolve(node.layer() + "-" + node.index()).resolve("data");
    }
}
