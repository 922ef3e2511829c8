package granary.testbed.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.testbed.byzantine.plan.AdversaryPlan;
import granary.testbed.byzantine.plan.AdversaryPlanFile;
import granary.testbed.byzantine.plan.Lie;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultSwitchesTest {
    private static final NodeId FIRST = NodeId.storage(0);
    private static final NodeId SECOND = NodeId.ordering(3);

    @TempDir
    Path folder;

    @Test
    void eachNodeWithASwitchOnKnowsOfTheOthersAndOneSwitchedOffLearnsOfIt() throws IOException {
        Files.createDirectories(dataDir(FIRST));
        Files.createDirectories(dataDir(SECOND));
        var faultSwitches = new FaultSwitches(this::dataDir);
        assertThat(adversaryPlanOf(FIRST)).isEqualTo(AdversaryPlan.NONE);

        faultSwitches.set(FIRST, new TreeSet<>(List.of("lie:disperser-withhold", "isolate")));
        faultSwitches.set(SECOND, new TreeSet<>(List.of("isolate")));

        AdversaryPlan adversaryPlan = adversaryPlanOf(FIRST);
        assertThat(adversaryPlan).isEqualTo(adversaryPlanOf(SECOND));
        assertThat(adversaryPlan.tellersOf(Lie.DISPERSER_WITHHOLD)).containsExactly(FIRST);
        assertThat(adversaryPlan.tellersOf(Lie.WITHHOLD)).isEmpty();
        assertThat(adversaryPlan.isolates(SECOND)).isTrue();
        assertThat(adversaryPlan.isLying(SECOND)).isFalse();

        faultSwitches.set(FIRST, new TreeSet<>());
        assertThat(adversaryPlanOf(FIRST).switchesOf(FIRST)).isEmpty();
    }

    private AdversaryPlan adversaryPlanOf(NodeId node) {
        return new AdversaryPlanFile(dataDir(node)).get();
    }

    private Path dataDir(NodeId node) {
        return folder.resolve(node.layer() + "-" + node.index()).resolve("data");
    }
}
