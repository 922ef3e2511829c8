package granary.testbed.sim.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import granary.execution.HeapRequirement;
import granary.member.node.JvmOptions;
import granary.protocol.charter.Amendment;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.RecordLimits;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimWorld;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedMachineHeapTest {
    private final SimWorld world = Boundaries.running(1, NetworkSize.SMALL).world();

    @ParameterizedTest
    @CsvSource({"1000000, true", "300000000, false"})
    void aRestartGivesTheHeapForACharterOnlyIfTheMachineCanHaveIt(int records, boolean isGiven, @TempDir Path dir)
            throws IOException {
        int each = records / world.epoch().members().size();
        Amendment pending = new SimAmendment(world)
                .change(terms -> terms.withCapacity(terms.capacity().withLimits(new RecordLimits(each, each))))
                .signed();

        long heapMib =
                JvmOptions.preparedIn(dir)
                        .onSharedMachine(Layer.EXECUTION, world.directory().with(pending))
                        .stream()
                        .filter(flag -> flag.startsWith("-Xmx"))
                        .mapToLong(flag -> Long.parseLong(flag.replaceAll("\\D", "")))
                        .findFirst()
                        .orElseThrow();

        assertThat(heapMib
                        >= HeapRequirement.atMost(world.epoch(), pending.terms())
                                .mebibytes())
                .as("%d MiB", heapMib)
                .isEqualTo(isGiven);
    }
}
