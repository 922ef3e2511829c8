package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.MemberId;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Echo;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNode;
import granary.testkit.KnownBug;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failed turns stretch the deadline only if honest messages are measured to be late, or the chain has stopped. */
class MeasuredDelayTest {
    @Test
    void liarsGainNothingByLyingInTheirEchoes() {
        Cluster cluster = loaded(7);
        spoilTurns(cluster, 2);
        cluster.world
                .links()
                .rewrite(envelope -> envelope.message() instanceof Echo echo
                                && !envelope.from().isHonest()
                        ? new Echo(echo.number(), Long.MAX_VALUE, Long.MAX_VALUE, true)
                        : envelope.message());

        assertThat(deadlinesOver(cluster, 15_000).getMax()).isEqualTo(150);
        assertThat(cluster.honest()).allMatch(node -> node.monitor().metric("echo.requests") > 0);
    }

    @Test
    void liarsCannotKeepItStretchedOnceTheNetworkHasRecovered() {
        Cluster cluster = loaded(7);
        spoilTurns(cluster, 2);
        cluster.world.setConditions(new SimConditions(300_000, 1000, 4000, 0, 0, 0, 0));
        assertThat(deadlinesOver(cluster, 10_000).getMax()).isGreaterThan(300);

        cluster.world.setConditions(SimConditions.CALM);
        runViews(cluster, 5 * 7);

        assertThat(deadlinesOver(cluster, 10_000).getMax()).isEqualTo(150);
    }

    @Test
    void lateEchoesDoNotHelpLiarsThatSpoilOnlyTheNextTurn() {
        Cluster cluster = loaded(7);
        cluster.world.links().drop(envelope -> envelope.carries(Echo.class));
        spoilTurns(cluster, 1);

        assertThat(deadlinesOver(cluster, 15_000).getMax()).isEqualTo(150);
    }

    /** The bound allows T + 4kδ + 3δ for ordering, with two liars in a row, and δ for the block to reach a follower. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    @KnownBug(value = "B351", failsWith = "the longest wait", controls = 1)
    void liarsThatWithholdTheirBlocksDoNotBreakTheBoundOnTheWait(int victims) {
        var cluster = new Cluster(1, 7);
        cluster.every(100, () -> cluster.offer(cluster.batches.next(new MemberId(0), 16)));
        spoilTurns(cluster, victims);
        cluster.world.allowWaitsOf(10_000);

        assertThat(cluster.waitsOver(30_000).getLast()).as("the longest wait").isLessThan(100 + (4 * 2 + 3 + 1) * 50);
    }

    @Test
    void noEchoIsAskedForWhileTurnsSucceed() {
        Cluster cluster = loaded(7);

        cluster.world.runFor(3000);

        assertThat(cluster.orderers()).allMatch(node -> node.monitor().metric("echo.requests") == 0);
    }

    @Test
    void slowDisksStretchItWithinALap() {
        Cluster cluster = loaded(13);

        cluster.world.setConditions(new SimConditions(2000, 1000, 300_000, 0, 0, 0, 0));
        runViews(cluster, 13);

        assertThat(deadlines(cluster)).allMatch(millis -> millis > 150);
    }

    /** The first orderer's own links are quick, but it waits for votes on blocks that cross the slow ones. */
    @Test
    void slowLinksBetweenTheOthersStretchItWithinTwoLaps() {
        Cluster cluster = loaded(7);
        List<SimNode> far = cluster.orderers().subList(1, 7);

        cluster.world
                .links()
                .delay(envelope ->
                        envelope.from() != envelope.to() && far.contains(envelope.from()) && far.contains(envelope.to())
                                ? 200
                                : 0);
        runViews(cluster, 2 * 7);

        assertThat(deadlines(cluster)).allMatch(millis -> millis > 150);
    }

    /** An echo waits for no check of a signature. */
    @Test
    void aCauseThatNoEchoShowsStretchesItOnceTheChainHasStoppedAndThenForLong() {
        Cluster cluster = loaded(7);
        cluster.world.setConditions(new SimConditions(2000, 400_000, 4000, 0, 0, 0, 0));
        runViews(cluster, 32 + 7);
        int height = cluster.chain().size();

        assertThat(deadlinesOver(cluster, 15_000).getMin()).isGreaterThan(150);
        assertThat(cluster.chain()).hasSizeGreaterThan(height + 10);

        cluster.world.setConditions(SimConditions.CALM);
        runViews(cluster, 2 + 7);
        assertThat(deadlines(cluster)).containsOnly(150L);
    }

    private static Cluster loaded(int orderers) {
        var cluster = new Cluster(1, orderers);
        cluster.startLoad();
        return cluster;
    }

    /** Honest messages take 35 ms. Two liars propose late, keep each block from so many honest leaders, and abstain. */
    private static void spoilTurns(Cluster cluster, int victims) {
        cluster.orderers().subList(1, 3).forEach(SimNode::markFaulty);
        cluster.world
                .links()
                .drop(envelope -> !envelope.from().isHonest()
                        && envelope.to().isHonest()
                        && (helps(cluster, envelope.message()) || isWithheld(cluster, envelope, victims)));
        cluster.world.links().delay(envelope -> {
            if (envelope.from() == envelope.to()) {
                return 0;
            }
            return envelope.from().isHonest() ? 35 : envelope.carries(Proposal.class) ? 100 : 0;
        });
    }

    /** Every honest vote is then needed, including those of the voters that must first fetch a liar's block. */
    private static boolean helps(Cluster cluster, Message message) {
        return message instanceof BlockBody
                || (message instanceof Cast(var vote)
                        && switch (vote.statement().choice()) {
                            case NOTARIZE ->
                                cluster.leaderOf(vote.statement().view()).isHonest();
                            case FINALIZE -> true;
                            case NULLIFY -> false;
                        });
    }

    private static boolean isWithheld(Cluster cluster, SimMessage envelope, int victims) {
        return envelope.message() instanceof Proposal proposal
                && LongStream.iterate(proposal.block().header().view() + 1, view -> view + 1)
                        .mapToObj(cluster::leaderOf)
                        .filter(SimNode::isHonest)
                        .limit(victims)
                        .anyMatch(leader -> leader == envelope.to());
    }

    private static void runViews(Cluster cluster, int views) {
        long view = cluster.view();
        cluster.world.runUntil(() -> cluster.view() > view + views, 30_000);
    }

    private static LongSummaryStatistics deadlinesOver(Cluster cluster, long millis) {
        var seen = new LongSummaryStatistics();
        for (long passedMillis = 0; passedMillis < millis; passedMillis += 50) {
            cluster.world.runFor(50);
            deadlines(cluster).forEach(seen::accept);
        }
        return seen;
    }

    private static List<Long> deadlines(Cluster cluster) {
        return cluster.honest().stream()
                .map(node -> node.monitor().metric("view_deadline_millis"))
                .toList();
    }
}
