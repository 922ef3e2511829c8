package granary.execution.supply;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import org.junit.jupiter.api.Test;

class LateForwardersTest {
    private static final NodeId QUEUED = NodeId.storage(0);
    private static final NodeId SOMETIMES_LATE = NodeId.storage(1);
    private static final NodeId STALLED = NodeId.storage(2);

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);
    private final LateForwarders late =
            new LateForwarders(world.scripted(NodeId.execution(0)).host().clock());

    @Test
    void onlyAHolderWhosePiecesAreAllLateForAWhileIsPausedAndOnlyUntilTheLinkHasDrained() {
        for (int tick = 0; tick < 10; tick++) {
            late.onPiece(QUEUED, true);
            late.onPiece(SOMETIMES_LATE, tick % 3 > 0);
            world.runFor(100);
        }
        for (int piece = 0; piece < 10; piece++) {
            late.onPiece(STALLED, true);
        }
        assertThat(late.holders()).containsExactly(QUEUED);

        world.runFor(2000);
        assertThat(late.holders()).isEmpty();
    }
}
