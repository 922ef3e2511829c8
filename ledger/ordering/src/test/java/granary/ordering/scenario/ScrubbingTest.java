package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.OrderingInventory;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.port.Writes;
import granary.testbed.sim.SimNode;
import granary.testkit.Slow;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nobody asks the node for the damaged block, so only its own reading can find it. */
@Slow
class ScrubbingTest {
    private final Cluster cluster = new Cluster(1, 4);
    private final SimNode node = cluster.orderer(0);
    private final long restMillis = 10 * cluster.world.genesis().timing().batchLifetimeMillis();

    @BeforeEach
    void growAChainOfSeveralSlices() {
        cluster.startLoad();
        cluster.world.runFor(120_000);
        cluster.stopLoad();
    }

    @Test
    void oldBlockThatFailsItsChecksumIsFoundAndFetchedAgain() {
        node.disk().rot(keyOf(cluster.chain().get(5)));

        assertStartsAgainAndRefills();
    }

    /** B1184. */
    @Test
    void blocksThatOnlyTheDamagedDatabaseHasAreSalvaged() {
        byte[] unique = keyOf(cluster.chain().get(3));
        for (SimNode peer : cluster.orderers().subList(1, 4)) {
            peer.markFaulty();
            peer.disk().tamper(new Writes().delete(unique));
        }
        node.disk().rot(keyOf(cluster.chain().get(5)));
        cluster.world.allowWaitsOf(2 * restMillis);

        cluster.world.runUntil(() -> node.monitor().metric("disk_losses") > 0, 2 * restMillis);

        cluster.awaitReady(List.of(node));
        cluster.assertHoldsWholeChain(node);
    }

    @Test
    void alteredBlockThatIsWellFormedStopsTheNodeUntilItsOperatorSetsTheDiskAside() {
        int index = cluster.chain().size() - 100;
        Block real = cluster.chain().get(index);
        Block altered = Block.after(
                cluster.chain().get(index - 1).header(),
                real.header().view(),
                real.header().timeMillis(),
                AvailabilityCertificate.EMPTY,
                real.reservations());
        node.markFaulty();
        node.disk().tamper(new Writes().put(keyOf(real), altered.encode()));

        cluster.world.runUntil(node::hasStoppedOnUnreadableData, 2 * restMillis);
        assertThat(node.disk().durableValue(keyOf(altered))).isEqualTo(altered.encode());
        node.wipe();

        assertRefills();
        assertThat(node.monitor().metric("disk_losses")).isPositive();
    }

    @Test
    void blocksThatAreSimplyAbsentAreReportedAndFetchedAgain() {
        List<Block> chain = cluster.chain();
        var writes = new Writes();
        IntStream.of(5, 6, chain.size() - 100).forEach(index -> writes.delete(keyOf(chain.get(index))));
        assertThat(OrderingInventory.absentFrom(node.disk().inspect())).isEmpty();
        node.markFaulty();
        node.disk().tamper(writes);
        assertThat(OrderingInventory.absentFrom(node.disk().inspect()))
                .hasValue("blocks %d to %d are absent"
                        .formatted(chain.get(5).height(), chain.get(6).height()));

        cluster.world.runUntil(() -> node.monitor().metric("disk_losses") == 2, 2 * restMillis);

        assertRefills();
    }

    private void assertStartsAgainAndRefills() {
        cluster.world.runUntil(() -> node.monitor().metric("disk_losses") > 0, 2 * restMillis);
        assertRefills();
    }

    private void assertRefills() {
        cluster.world.allowWaitsOf(5000);
        cluster.awaitReady(List.of(node));
        cluster.assertHoldsWholeChain(node);
        assertThat(cluster.orderers().subList(1, 4))
                .allMatch(peer -> peer.monitor().metric("scrub_passes") > 0
                        && peer.monitor().metric("disk_losses") == 0);
    }

    private byte[] keyOf(Block block) {
        byte[] stored = block.encode();
        return node.disk().copy().entries().stream()
                .filter(entry -> Arrays.equals(entry.value().array(), stored))
                .findFirst()
                .orElseThrow()
                .key()
                .array();
    }
}
