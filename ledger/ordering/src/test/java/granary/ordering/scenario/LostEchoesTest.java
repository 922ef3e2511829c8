package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.port.Machine;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stall stretches the deadline until the next round of echoes, which may be lost with the connections. */
class LostEchoesTest {
    private final Cluster cluster = new Cluster(1, 7);
    private final SimNetwork links = cluster.world.links();

    /** A round is given up after ten seconds. */
    @ParameterizedTest(name = "the connections are down for {0} ms")
    @ValueSource(ints = {800, 9980, 12_000})
    void aStallAndAResetLeaveNoLongDeadline(int downMillis) {
        cluster.world.runFor(4000);
        SimNetwork.Rule stall = links.hold(envelope -> envelope.from() != envelope.to());
        cluster.world.runFor(7000);
        SimNetwork.Rule slow = links.delay(envelope -> envelope.from() == envelope.to() ? 0 : 300);
        stall.lift();
        cluster.world.runUntil(() -> cluster.orderers().stream().allMatch(node -> deadlineOf(node) > 5000), 1000);

        SimNetwork.Rule down = links.drop(envelope -> envelope.from() != envelope.to());
        slow.lift();
        cluster.world.runFor(downMillis);
        down.lift();
        links.delay(envelope -> envelope.from() == envelope.to() ? 0 : 20);
        cluster.orderers().forEach(this::reconnect);
        cluster.world.runFor(500);

        assertThat(cluster.orderers()).map(LostEchoesTest::deadlineOf).containsOnly(150L);
    }

    private void reconnect(SimNode node) {
        cluster.orderers().stream()
                .filter(peer -> peer != node)
                .forEach(peer -> node.run(() -> node.machine(Machine.class).connected(peer.id())));
    }

    private static long deadlineOf(SimNode node) {
        return node.monitor().metric("view_deadline_millis");
    }
}
