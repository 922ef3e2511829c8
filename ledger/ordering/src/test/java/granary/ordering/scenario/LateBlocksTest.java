package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote.Choice;
import granary.protocol.genesis.MemberId;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.ProposalPiece;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.SimNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Thirteen orderers, of which four may lie. */
class LateBlocksTest {
    private final Cluster cluster = new Cluster(1, 13);

    LateBlocksTest() {
        cluster.every(100, () -> cluster.offer(cluster.batches.next(new MemberId(0), 16)));
        cluster.world.runFor(300);
    }

    /** Four orderers cast no vote to notarize or finalize, so every block needs the slow one's. */
    @Test
    void blocksAreFinalAlthoughOneNeededVoteAlwaysMissesTheDeadline() {
        List<SimNode> abstaining = cluster.orderers().subList(0, 4);
        cluster.world
                .links()
                .drop(envelope -> abstaining.contains(envelope.from())
                        && envelope.message() instanceof Cast(var vote)
                        && vote.statement().choice() != Choice.NULLIFY);
        cluster.world
                .links()
                .delay(envelope -> envelope.from() == cluster.orderer(12) && envelope.carries(Cast.class) ? 200 : 0);

        assertThat(cluster.waitsOver(4000).getLast()).isLessThan(1000);
    }

    /** Four orderers send only votes to nullify and echoes that stretch no deadline, so every block needs the slow one's. */
    @Test
    void blocksAreFinalAlthoughOneNeededOrdererIsAlwaysLateAndNoDeadlineStretches() {
        List<SimNode> abstaining = cluster.orderers().subList(0, 4);
        cluster.world
                .links()
                .drop(envelope -> abstaining.contains(envelope.from())
                        && !envelope.carries(OrderingMessage.Echo.class)
                        && !(envelope.message() instanceof Cast(var vote)
                                && vote.statement().choice() == Choice.NULLIFY));
        cluster.world
                .links()
                .delay(envelope -> envelope.from() == cluster.orderer(12)
                                && envelope.to() != envelope.from()
                                && envelope.carries(OrderingMessage.class)
                        ? 200
                        : 0);

        cluster.world
                .links()
                .rewrite(envelope ->
                        abstaining.contains(envelope.from()) && envelope.message() instanceof OrderingMessage.Echo echo
                                ? new OrderingMessage.Echo(echo.number(), 0, 0, false)
                                : envelope.message());

        // The bound allows T + (9 + 5k)δ to reach an honest leader, and 4δ for ordering.
        assertThat(cluster.waitsOver(4000).getLast()).isLessThan(100 + (9 + 5 * 4 + 4) * 50);
    }

    @Test
    void leadersThatShowTheirBlocksToAFewCostLittleMoreThanTheDeadline() {
        cluster.lie(Tactic.usual(Lie.STALL).with(LieVariant.PART).at(85), cluster.nextLeaders(4));

        assertThat(cluster.waitsOver(1000).getLast()).isBetween(4 * 125L, 150 + 4 * 175L);
    }

    /** No piece arrives, as if the other voters refused the block. */
    @Test
    void votersWaitInVainOnlyTwiceInARunOfLiars() {
        cluster.world.links().drop(envelope -> envelope.carries(ProposalPiece.class));
        cluster.lie(Tactic.usual(Lie.STALL).with(LieVariant.PART).at(85), cluster.nextLeaders(4));

        assertThat(cluster.waitsOver(1000).getLast()).isBetween(4 * 150L + 150, 150 + 4 * 165L + 2 * 150);
    }
}
