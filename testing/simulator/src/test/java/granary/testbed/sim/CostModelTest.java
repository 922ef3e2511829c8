package granary.testbed.sim;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.batch.Piece;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.MerklePath;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.Pieces;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.testbed.sim.cost.Costs;
import granary.testbed.sim.cost.Hardware;
import granary.testbed.sim.cost.WorkMeter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The expected times are worked out by hand, from the rates and the costs. */
class CostModelTest {
    private static final int MEGABYTE = 1_000_000;

    @Test
    void aLinkIsSharedInTurnsAmongItsConnections() {
        var rig = new Rig(Hardware.links(2, 8));

        rig.send(0, 1, 1, MEGABYTE);
        rig.send(0, 2, 2, MEGABYTE);
        rig.send(0, 3, 3, 100);
        rig.send(0, 1, 4, 100);
        rig.world.runFor(5000);

        assertThat(rig.arrivedMillis.get(3L)).isLessThan(50);
        assertThat(List.of(1L, 2L, 4L))
                .allSatisfy(number -> assertThat(rig.arrivedMillis.get(number)).isBetween(2000L, 2200L));
    }

    @Test
    void sendersShareTheLinkOfTheirReceiverAndItsThrottle() {
        var rig = new Rig(Hardware.links(2, 1000));
        rig.node(0).host().link().setThrottle(8);

        List.of(1, 2, 3).forEach(sender -> rig.send(sender, 0, sender, MEGABYTE));
        rig.world.runFor(5000);

        assertThat(rig.arrivedMillis).hasSize(3);
        assertThat(rig.lastArrivalMillis()).isBetween(3000L, 3300L);
    }

    @Test
    void aThrottleMakesASmallMessageWaitBehindOtherConnections() {
        var rig = new Rig(Hardware.links(2, 1000));
        rig.node(0).host().link().setThrottle(8);

        rig.send(0, 1, 1, MEGABYTE);
        rig.world.runFor(500);
        rig.send(0, 2, 2, 100);
        rig.world.runFor(5000);

        assertThat(rig.arrivedMillis.get(1L)).isBetween(1000L, 1100L);
        assertThat(rig.arrivedMillis.get(2L)).isGreaterThan(900);
    }

    @Test
    void aDelayHoldsOnlyWhatItsTargetSends() {
        var rig = new Rig(Hardware.links(40, 1000));
        rig.node(0).host().link().setDelay(300);

        rig.send(0, 1, 1, 100);
        rig.send(1, 0, 2, 100);
        rig.world.runFor(1000);

        assertThat(rig.arrivedMillis).isEqualTo(Map.of(1L, 320L, 2L, 20L));
    }

    @Test
    void anOutboxLosesItsRoomAtOneMebibyteAndDropsFramesAtFour() {
        var rig = new Rig(Hardware.links(2, 100));
        var rooms = new ArrayList<Boolean>();

        for (int number = 0; number < 8; number++) {
            rig.send(0, 1, number, MEGABYTE);
            rig.node(0).run(() -> rooms.add(rig.host(0).network().hasRoom(NodeId.storage(1))));
        }
        rig.world.runFor(5000);

        assertThat(rooms.indexOf(false)).isEqualTo(1);
        assertThat(rig.arrivedMillis.keySet()).containsExactly(0L, 1L, 2L, 3L, 4L);
        assertThat(rig.host(0).network().hasRoom(NodeId.storage(1))).isTrue();
    }

    /** Mathis's formula gives 1.4 MB/s for 40 ms and one packet lost in a thousand. */
    @Test
    void lossLimitsOneConnectionFarBelowItsLink() {
        var rig = new Rig(new Hardware(40, 1000, 0, 1000, new Hardware.Sharing.Nothing()));

        for (int number = 0; number < 3000; number++) {
            rig.send(0, 1, number, MEGABYTE / 10);
            rig.world.runFor(20);
        }

        assertThat(rig.arrivedMillis.size() / 10.0 / 60).isBetween(1.0, 2.0);
    }

    @Test
    void aMessageLeavesOnlyAfterTheWorkBeforeIt() {
        var rig = new Rig(Hardware.links(2, 1000));

        rig.node(0).run(() -> {
            var _ = rig.signTenThousandTimes();
            rig.host(0).network().send(NodeId.storage(1), new Pieces(new Hash(1, 0, 0, 0), List.of()));
        });
        rig.world.runFor(1000);

        assertThat(rig.arrivedMillis.get(1L)).isEqualTo(171);
    }

    @Test
    void fourWorkersTakeEightTasksInTwoRoundsUnlessCoresAreShort() {
        assertThat(millisForEightTasks(new Hardware.Sharing.Nothing())).isEqualTo(340);
        assertThat(millisForEightTasks(new Hardware.Sharing.AllCores(2))).isBetween(680L, 800L);
    }

    private static long millisForEightTasks(Hardware.Sharing sharing) {
        var rig = new Rig(new Hardware(0, 1000, 1, 0, sharing));
        for (long task = 0; task < 8; task++) {
            long number = task;
            rig.node(0).run(() -> rig.host(0).workers().run(rig::signTenThousandTimes, _ -> rig.arrived(number)));
        }
        rig.world.runFor(2000);
        return rig.lastArrivalMillis();
    }

    /** Four nodes that only note when each numbered message came. */
    private static final class Rig implements Machine {
        final SimWorld world;
        final TreeMap<Long, Long> arrivedMillis = new TreeMap<>();
        private final Map<Integer, Host> hosts = new HashMap<>();

        Rig(Hardware hardware) {
            var meter = new WorkMeter(Costs.SIGNING_EACH, 1);
            world = new SimWorld(
                    1,
                    new TestGenesis(NetworkSize.SMALL, TestGenesis.SHORT_TIMING, List.of(1L), 5, meter),
                    hardware,
                    meter);
            world.genesis()
                    .storage()
                    .nodes()
                    .forEach(id -> world.start(id, (_, host, _) -> {
                        hosts.put(id.index(), host);
                        return this;
                    }));
        }

        SimNode node(int index) {
            return world.node(NodeId.storage(index));
        }

        Host host(int index) {
            return Objects.requireNonNull(hosts.get(index));
        }

        void send(int from, int to, long number, int bytes) {
            var message = new Pieces(
                    new Hash(number, 0, 0, 0), List.of(new Piece(0, Bytes.wrap(new byte[bytes]), MerklePath.EMPTY)));
            node(from).run(() -> host(from).network().send(NodeId.storage(to), message));
        }

        /** This takes 170 ms. */
        boolean signTenThousandTimes() {
            for (int left = 10_000; left > 0; left--) {
                var _ = node(0).identity().signer().sign(new byte[8]);
            }
            return true;
        }

        void arrived(long number) {
            arrivedMillis.put(number, world.elapsedMillis());
        }

        long lastArrivalMillis() {
            return arrivedMillis.values().stream().max(Long::compare).orElseThrow();
        }

        @Override
        public void start() {}

        @Override
        public void receive(Peer sender, Message message) {
            arrived(((Pieces) message).batch().word0());
        }
    }
}
