package granary.testbed.scenario.volumes;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.NodeStatus;
import granary.protocol.port.NodeMachine;
import granary.protocol.port.Writes;
import granary.testbed.sim.SimDisk;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.ledger.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A start waits for no reading, but whatever destroys a copy does. The machine is crowded, so the reading takes twenty seconds. */
class VerifiedTest {
    private static final int ROWS = 1280;
    private static final byte[] ROW = new byte[256 << 10];

    private final Simulation ledger = Simulation.small(1);
    private final SimWorld world = ledger.world();

    @ParameterizedTest
    @EnumSource(Layer.class)
    void aRestartedNodeIsReadyBeforeItHasReadItsDataAndVerifiedOnlyAfter(Layer layer) {
        SimNode node = stoppedWithMuchData(layer);

        node.start();

        world.runUntil(node::isReady, 13_000);
        assertThat(node.status().intactHeight()).isEmpty();
        assertThat(node.machine(NodeMachine.class).isComplete()).isFalse();
        world.runUntil(node::isVerified, 21_000);
        assertThat(node.monitor().metric("start_check_bytes")).isGreaterThan((long) ROWS * ROW.length);
    }

    @ParameterizedTest
    @EnumSource(Layer.class)
    void aRestoredNodeIsNotEvenReadyUntilItHasReadItsData(Layer layer) {
        SimNode node = stoppedWithMuchData(layer);
        SimDisk.Copy backup = node.disk().copy();
        node.start();
        world.runFor(1000);
        // Every quorum now needs this node, so it promises what the backup lacks.
        SimNode other = world.node(new NodeId(layer, 2));
        other.crash();
        ledger.save(ledger.transfer(0, 1, 5));
        other.start();

        node.rollBack(backup);

        world.runUntil(node::isReady, 22_000);
        assertThat(node.isVerified()).isTrue();
    }

    @ParameterizedTest
    @EnumSource(Layer.class)
    void aNodeThatMeetsDamageIsReadyNoMore(Layer layer) {
        SimNode node = stoppedWithMuchData(layer);
        node.disk().rot(key(ROWS - 1));

        node.start();

        world.runUntil(node::isReady, 13_000);
        world.runUntil(() -> node.status().state() == NodeStatus.State.REFILLING, 21_000);
        assertThat(world.reaches(node::isReady, 5000)).isFalse();
    }

    private SimNode stoppedWithMuchData(Layer layer) {
        SimNode node = world.node(new NodeId(layer, 3));
        ledger.save(ledger.transfer(1, 2, 5));
        node.crash();
        var rows = new Writes();
        for (int row = 0; row < ROWS; row++) {
            rows.put(key(row), ROW);
        }
        node.disk().tamper(rows);
        node.setCrowded(true);
        return node;
    }

    /** No layer uses this table. */
    private static byte[] key(int row) {
        return new byte[] {(byte) 0xf0, (byte) (row >> 8), (byte) row};
    }
}
