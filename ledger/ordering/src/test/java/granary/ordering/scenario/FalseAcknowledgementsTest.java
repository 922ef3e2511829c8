package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMonitor;
import granary.testbed.sim.SimWorld;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holders fill their places at the orderers with batches that nobody else acknowledges. */
@Slow
class FalseAcknowledgementsTest {
    private static final int FIRST_LIAR = 40;
    private static final int ROUNDS = 64;

    private final Cluster cluster = new Cluster(new SimWorld(1, new NetworkSize(4, 60, 4)));
    private final List<NodeId> orderers = cluster.world.genesis().ordering().nodes();
    private final List<Principal> lanes = cluster.world.genesis().lanes();
    private final SimMonitor monitor = cluster.orderer(0).monitor();

    @ParameterizedTest(name = "one header in {0} is false")
    @ValueSource(ints = {1, 3})
    void holdersThatInventHeadersAreBlamedAndLoseTheirPlaces(int oneIn) {
        Signature wrong = cluster.batches.next(0).signature();
        for (int round = 0; round < ROUNDS; round++) {
            for (int liar = FIRST_LIAR; liar < 60; liar++) {
                var named = new ArrayList<>(oneOfEachLane());
                for (int item = 0; item < named.size(); item += oneIn) {
                    named.set(item, new SignedHeader(named.get(item).header(), wrong));
                }
                tell(liar, named);
            }
        }
        cluster.world.runFor(100);

        assertThat(cluster.awaitOrdered(cluster.offer(cluster.batches.next(0)))).isLessThan(125);
        assertThat(monitor.metric("pool")).as("batches in the pool").isLessThan(10);
        assertThat(IntStream.range(FIRST_LIAR, 60))
                .allMatch(liar -> monitor.hasBlamed(NodeId.storage(liar), Fault.BAD_SIGNATURE));
    }

    /** Lying lanes can send an honest holder batches that no other gets. Those are truly signed. */
    @Test
    void holderOfScatteredBatchesIsNotBlamedAndGetsItsPlacesBack() {
        for (int round = 0; round < ROUNDS - 1; round++) {
            tell(0, oneOfEachLane());
        }
        cluster.world.runFor(100);
        SignedHeader batch = cluster.offer(cluster.batches.next(0), List.of());
        IntStream.range(0, FIRST_LIAR).forEach(holder -> tell(holder, List.of(batch)));

        assertThat(cluster.awaitOrdered(batch)).isLessThan(125);
        assertThat(monitor.metric("pool")).isGreaterThan(500);
        assertThat(monitor.blames()).isEmpty();

        cluster.world.runFor(cluster.world.genesis().timing().batchLifetimeMillis() + 2000);

        assertThat(monitor.metric("pool")).isZero();
    }

    private List<SignedHeader> oneOfEachLane() {
        return lanes.stream().map(lane -> cluster.batches.next(lane, 16)).toList();
    }

    private void tell(int holder, List<SignedHeader> batches) {
        cluster.holder(holder).sendToAll(orderers, cluster.batches.acknowledged(holder, batches));
    }
}
