package granary.testbed.sim.search;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.testbed.bench.fault.FaultFile;
import granary.testbed.bench.fault.PlannedFault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.cost.Hardware;
import granary.testbed.sim.load.LoadPlan;
import granary.testbed.sim.load.LoadRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AttackSearchTest {
    @Test
    void everyMutantKeepsToTheLimitsAndIsAFaultsFile(@TempDir Path folder) throws IOException {
        LoadPlan plan = LoadPlan.of(Hardware.links(40, 200), 15_000, 40);
        Genesis genesis = new LoadRun(plan).world().genesis();
        var mutator = new AttackMutator(genesis, plan, new SplittableRandom(1));
        Attack attack = mutator.draw();
        for (int generation = 0; generation < 200; generation++) {
            attack = mutator.mutate(attack, mutator.draw());
            List<PlannedFault> faults = attack.faults(40_000);

            assertThat(struck(faults, genesis, Layer.STORAGE)).hasSizeLessThanOrEqualTo(20);
            assertThat(struck(faults, genesis, Layer.ORDERING)).hasSizeLessThanOrEqualTo(10);
            assertThat(struck(faults, genesis, Layer.EXECUTION)).hasSizeLessThanOrEqualTo(4);
            assertThat(PlannedFault.lyingMembersAmong(faults)).hasSizeLessThanOrEqualTo(14);
            Path file = Files.writeString(folder.resolve("attack.csv"), FaultFile.format(faults));
            assertThat(FaultFile.read(file, NetworkSize.FULL::of)).isEqualTo(faults);
        }
    }

    @Test
    void anAttackThatWasFoundReplaysFromItsFaultsAlone() {
        LoadPlan plan = LoadPlan.of(Hardware.ONE_MACHINE, 90, 1)
                .withSize(NetworkSize.SMALL)
                .withDrainSeconds(1);
        var found = new ArrayList<AttackSearch.Outcome>();

        new AttackSearch(plan).run(1, () -> !found.isEmpty(), found::add);

        var measured = (AttackSearch.Measured) found.getFirst();
        assertThat(new LoadRun(plan.withFaults(measured.faults())).run().traceHash())
                .isEqualTo(measured.report().traceHash())
                .isNotEqualTo(new LoadRun(plan).run().traceHash());
    }

    private static Stream<?> struck(List<PlannedFault> faults, Genesis genesis, Layer layer) {
        return faults.stream()
                .flatMap(fault -> fault.target().candidates(genesis).stream())
                .filter(node -> node.layer() == layer)
                .distinct();
    }
}
