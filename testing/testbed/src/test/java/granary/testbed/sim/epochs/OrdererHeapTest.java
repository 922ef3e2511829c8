package granary.testbed.sim.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import granary.member.node.JvmOptions;
import granary.protocol.charter.Amendment;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Layer;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimAmendment;
import granary.testbed.sim.SimWorld;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrdererHeapTest {
    private final SimWorld world = Boundaries.running(1, NetworkSize.SMALL).world();

    @ParameterizedTest
    @CsvSource({"1024, 96, 256, 1024", "2048, 144, 384, 1536", "65536, 1371, 3657, 14628"})
    void aCharterRaisesTheHeapOnlyAsFarAsTheMachineAllows(
            long machineMib, int youngMib, int firstMib, int mostMib, @TempDir Path dir) throws IOException {
        Amendment pending = new SimAmendment(world)
                .change(terms -> terms.withCapacity(new Capacity(
                        Capacity.MAX_PER_SECOND,
                        terms.capacity().reservations(),
                        terms.capacity().dispersers())))
                .signed();

        assertThat(JvmOptions.preparedIn(dir, machineMib)
                        .onOwnMachine(Layer.ORDERING, world.directory().with(pending)))
                .contains("-Xmn" + youngMib + "m", "-Xms" + firstMib + "m", "-Xmx" + mostMib + "m");
    }
}
