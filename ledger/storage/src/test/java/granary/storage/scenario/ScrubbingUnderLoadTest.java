package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.sim.SimNode;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@Slow
class ScrubbingUnderLoadTest {
    private final StorageLayer layer = new StorageLayer(StorageLayer.SMALL);

    /** B2247. Each holder gains 750 kB a second, and its scrubber reads 512. */
    @Test
    void aPassEndsAlthoughPiecesComeFasterThanTheyAreRead() {
        SimNode node = layer.node(0);
        layer.await(() -> node.monitor().metric("scrub_passes") == 1);
        layer.world.runFor(9 * layer.lifetimeMillis());

        for (int step = 0; step < 500 && node.monitor().metric("scrub_passes") == 1; step++) {
            layer.submit(
                    step % TestGenesis.MEMBERS,
                    Stream.generate(() -> layer.transferAt(layer.world.wallMillis(), 300))
                            .limit(300)
                            .toList());
            layer.world.runFor(100);
        }

        assertThat(node.monitor().metric("scrub_passes")).isEqualTo(2);
    }
}
