package granary.storage.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testkit.KnownBug;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node was started empty for a survey, and its real disk comes back after the recovery. */
class GivenUpBlockTest {
    /** Two runs of one network stand for the chain that was given up and the one that took its place. */
    @ParameterizedTest(name = "its last block was given up: {0}")
    @ValueSource(booleans = {false, true})
    @KnownBug(value = "B551", failsWith = "follows the chain", controls = 1)
    void aNodeFollowsTheChainFromItsOldDisk(boolean givenUp) {
        var before = new StorageLayer(StorageLayer.SMALL);
        if (givenUp) {
            before.order(0);
        }
        before.world.runFor(10_000);
        before.node(3).disk().writeBack();
        SimDisk.Copy old = before.node(3).disk().copy();
        var after = new StorageLayer(StorageLayer.SMALL);
        after.world.runFor(20_000);
        long height = after.chain.tip().height();
        SimNode node = after.node(3);

        node.rollBack(old);

        assertThat(after.world.reaches(() -> node.height() > height, 30_000))
                .as("follows the chain")
                .isTrue();
    }
}
