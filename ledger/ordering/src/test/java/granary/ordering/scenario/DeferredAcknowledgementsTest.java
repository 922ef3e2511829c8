package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Peer;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.message.StorageMessage.DeferAcknowledgements;
import granary.testbed.sim.SimNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Which of 31 orderers do without acknowledgements, as one holder sees it. */
class DeferredAcknowledgementsTest {
    private final Cluster cluster = new Cluster(1, 31);
    private final Set<Peer> deferring = new HashSet<>();

    DeferredAcknowledgementsTest() {
        cluster.holder(0).on(DeferAcknowledgements.class, (orderer, message) -> {
            deferring.remove(orderer);
            if (message.deferred()) {
                deferring.add(orderer);
            }
        });
        cluster.startLoad();
        cluster.world.runFor(2000);
    }

    @Test
    void whileTheLedgerIsCalmMostDoButNeverTheNextLeaders() {
        for (int look = 0; look < 100; look++) {
            cluster.world.runFor(37);

            assertThat(deferring).hasSizeGreaterThan(20);
            assertThat(cluster.nextLeaders(4)).noneMatch(leader -> deferring.contains(leader.id()));
        }
        assertThat(cluster.failedViews()).isZero();
    }

    @Test
    void aBatchThatIsNeverCertifiedDoesNotEndTheCalm() {
        cluster.holder(0)
                .sendToAll(
                        cluster.world.genesis().ordering().nodes(),
                        cluster.batches.acknowledged(0, List.of(cluster.batches.next(4))));

        cluster.world.runFor(2000);

        assertThat(deferring).hasSizeGreaterThan(20);
    }

    @Test
    void noneDoesOnAnIdleLedgerAndNoLeaderIsSkippedOnTheWayThere() {
        cluster.stopLoad();
        cluster.world.runFor(3000);

        assertThat(deferring).isEmpty();
        assertThat(cluster.failedViews()).isZero();
    }

    @Test
    void aSilentLeaderIsSkippedAndEndsTheCalm() {
        List<SimNode> next = cluster.nextLeaders(2);
        next.getLast().pause();

        cluster.world.runFor(600);

        assertThat(cluster.failedViews()).isEqualTo(1);
        assertThat(deferring)
                .as("only those that were about to lead missed the delay")
                .hasSizeLessThanOrEqualTo(6);
    }

    @Test
    void anOrdererThatMissesTheEmptyBlockEndsTheCalmBeforeItGivesUpOnALeader() {
        List<SimNode> next = cluster.nextLeaders(12);
        SimNode blind = cluster.orderers().stream()
                .filter(orderer -> deferring.contains(orderer.id()) && !next.contains(orderer))
                .findFirst()
                .orElseThrow();
        cluster.world
                .links()
                .drop(envelope -> envelope.to().equals(blind)
                        && envelope.message() instanceof Proposal proposal
                        && proposal.block().isEmpty());

        cluster.stopLoad();
        cluster.world.runFor(900);

        assertThat(deferring).isEmpty();
        assertThat(blind.monitor().metric("views.timed_out")).isZero();
    }
}
