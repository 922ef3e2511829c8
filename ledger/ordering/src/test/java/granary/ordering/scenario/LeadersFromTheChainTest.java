package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.LeaderOrder;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Certified;
import granary.protocol.message.OrderingMessage.History;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testkit.Slow;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orderers agree on leaders that the chain chooses, whatever part of the chain they have missed. */
@Slow
class LeadersFromTheChainTest {
    private final Cluster cluster = new Cluster(1, 16);

    @BeforeEach
    void passTheLapsThatGenesisShows() {
        cluster.startLoad();
        runViews(100);
    }

    @Test
    void theLeadersAreNotThoseThatGenesisForetold() {
        var foretold = new LeaderOrder(cluster.world.genesis());

        assertThat(LongStream.range(70, 100))
                .anyMatch(view -> !cluster.leaderOf(view).is(foretold.leaderOf(view)));
        assertThat(cluster.failedViews()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOrdererThatWasLongAwayLeadsItsTurns(boolean wiped) {
        SimNode away = cluster.orderer(0);
        away.crash();
        if (wiped) {
            away.wipe();
        }
        runViews(100);
        away.start();
        cluster.awaitReady(List.of(away));
        runViews(16);
        long failedViews = cluster.failedViews();

        runViews(32);

        assertThat(cluster.failedViews()).isEqualTo(failedViews);
    }

    @Test
    void orderersThatWereKeptFromTheFinalizationsSoonAgreeAgain() {
        List<SimNode> unaware = cluster.orderers().subList(0, 7);
        SimNetwork.Rule hiding = cluster.world
                .links()
                .drop(envelope -> unaware.contains(envelope.to()) && showsFinality(envelope.message()));
        long hiddenFrom = cluster.view();
        cluster.world.runUntil(
                () -> cluster.view()
                        > Math.max(
                                hiddenFrom + 40,
                                cluster.chain().getLast().header().view() + 4),
                40_000);
        long splitView = cluster.view();

        hiding.lift();

        cluster.awaitOrdered(cluster.offer());
        assertThat(cluster.view() - splitView).isLessThan(7);
    }

    private static boolean showsFinality(Message message) {
        return switch (message) {
            case Cast(var vote) -> vote.statement().choice() == Choice.FINALIZE;
            case Certified(var certificate) -> certificate.vote().choice() == Choice.FINALIZE;
            default -> message instanceof History;
        };
    }

    private void runViews(int views) {
        long view = cluster.view() + views;
        cluster.world.runUntil(() -> cluster.view() >= view, 500L * views);
    }
}
