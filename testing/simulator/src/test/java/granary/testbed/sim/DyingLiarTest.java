package granary.testbed.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.genesis.NodeId;
import granary.protocol.port.Writes;
import java.util.List;
import org.junit.jupiter.api.Test;

class DyingLiarTest {
    private static final Runnable BUG = () -> {
        throw new IllegalStateException("a bug in the lie");
    };

    private final SimWorld world = new SimWorld(1, new TestGenesis(NetworkSize.SMALL));

    @Test
    void aLyingNodeOrMemberThatThrowsFailsTheRun() {
        for (ScriptedMachine liar : List.of(world.scripted(NodeId.storage(0)), world.scriptedClient(0))) {
            assertThat(liar.process().isHonest()).isFalse();
            assertThatThrownBy(() -> throwIn(liar.process()))
                    .isInstanceOf(Violation.class)
                    .hasMessageContaining("a bug in the lie");
        }
    }

    @Test
    void aNodeWhoseDiskWasSpoiltMayStop() {
        world.scripted(NodeId.storage(0));
        SimNode node = world.node(NodeId.storage(0));
        node.disk().tamper(new Writes());

        throwIn(node);

        assertThat(node.isUp()).isFalse();
    }

    private void throwIn(SimProcess process) {
        process.run(BUG);
        world.runFor(10);
    }
}
