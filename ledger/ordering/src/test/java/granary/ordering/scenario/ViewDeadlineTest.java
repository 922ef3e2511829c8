package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.ProtocolVersions;
import granary.protocol.message.OrderingMessage;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimConditions;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The deadline is 150 ms, unless more turns were slow than f lying leaders can account for. */
@Slow
class ViewDeadlineTest {
    private final Cluster cluster = new Cluster(1, 7);

    @Test
    void slowNetworkStretchesItAndItShrinksWithinALapOfRecovery() {
        cluster.startLoad();
        cluster.world.setConditions(new SimConditions(300_000, 1000, 4000, 0, 0, 0, 0));
        cluster.world.runFor(10_000);
        long failedViews = cluster.failedViews();
        int height = cluster.chain().size();
        cluster.world.runFor(10_000);
        assertThat(deadlines()).allMatch(millis -> millis > 300 && millis < 900);
        assertThat(cluster.chain().size() - height).isGreaterThan(15);
        assertThat(cluster.failedViews() - failedViews).isLessThanOrEqualTo(1);

        cluster.world.setConditions(SimConditions.CALM);
        long view = cluster.view();
        cluster.world.runUntil(() -> cluster.view() > view + 2 + 7, 5000);

        assertThat(deadlines()).containsOnly(150L);
    }

    @Test
    void crowdedMachinesAllowTwiceAsLongFromTheFirstSlowTurn() {
        cluster.orderers().forEach(node -> node.setCrowded(true));
        cluster.startLoad();
        cluster.world.runFor(500);

        cluster.world.links().delay(envelope -> envelope.from() == envelope.to() ? 0 : 80);
        cluster.world.runFor(5000);

        assertThat(deadlines()).containsOnly(300L);
        assertThat(cluster.orderers()).allMatch(node -> node.monitor().metric("views.timed_out") == 0);
    }

    @Test
    void crowdedMachinesAllowForTheirOwnSlowVotesAtOnceAndOnlyWhileThoseLast() {
        cluster.orderers().forEach(node -> node.setCrowded(true));
        cluster.startLoad();
        cluster.world.runFor(500);

        cluster.world.setConditions(new SimConditions(1000, 1000, 250_000, 0, 0, 0, 0));
        cluster.world.runFor(5000);
        assertThat(deadlines()).allMatch(millis -> millis > 600 && millis <= 1500);
        assertThat(cluster.failedViews()).isLessThanOrEqualTo(1);

        cluster.world.setConditions(SimConditions.CALM);
        cluster.world.runFor(4000);
        assertThat(deadlines()).containsOnly(300L);
    }

    /** Following the failed views alone would add only a quarter for every eleven of them. */
    @Test
    void itDoublesWhileEveryViewFails() {
        var full = new Cluster(1, 31);

        full.world.links().drop(envelope -> isDelayed(full, envelope, _ -> true, 1500));

        full.world.allowWaitsOf(15_000);
        assertThat(full.awaitProgress()).isLessThan(6000);
    }

    /** No block is notarized late here, so nothing but the failures shows that the deadline may be too short. */
    @Test
    void itDoublesUpToFourSecondsWhileNoProposalArrives() {
        var full = new Cluster(1, 31);
        full.world.links().drop(envelope -> envelope.carries(Proposal.class));

        full.world.runFor(15_000);

        assertThat(full.orderers()).allMatch(node -> node.monitor().metric("view_deadline_millis") == 4000);
    }

    /** Each honest turn takes two messages of 120 ms, and misses the deadline. The ten liars that follow send no block. */
    @Test
    void stallingLeadersDoNotDoubleItAfterSlowTurns() {
        var full = new Cluster(1, 31);
        full.startLoad();
        List<SimNode> liars = full.nextLeaders(22).subList(12, 22);
        liars.forEach(SimNode::markFaulty);
        long lastView = full.view() + 24;
        full.world.links().drop(envelope -> !envelope.from().isHonest() && envelope.carries(Proposal.class));
        full.world
                .links()
                .delay(envelope ->
                        envelope.from() != envelope.to() && envelope.carries(OrderingMessage.class) ? 120 : 0);
        var deadlines = new LongSummaryStatistics();
        full.every(
                50,
                () -> full.honest()
                        .forEach(node -> deadlines.accept(node.monitor().metric("view_deadline_millis"))));

        full.world.allowWaitsOf(60_000);
        full.world.runUntil(() -> full.view() > lastView, 60_000);

        assertThat(deadlines.getMax()).as("the longest deadline").isBetween(151L, 500L);
    }

    /** Every leader's block would hold the same backlog, and be as slow, until eleven had failed and the deadline grew. */
    @ParameterizedTest
    @ValueSource(ints = {ProtocolVersions.FIRST, ProtocolVersions.THIRD})
    void blockThatIsTooLargeToMeetItDoesNotStallTheChain(int version) {
        var full = new Cluster(new SimWorld(1, new TestGenesis(new NetworkSize(31, 4, 4)).atVersion(version)));
        full.world
                .links()
                .drop(envelope ->
                        isDelayed(full, envelope, block -> block.batches().size() > 20, 400));
        full.every(100, () -> full.offer(full.batches.next(new MemberId(0), 16)));
        full.world.runFor(1000);

        full.batches.several(40, new MemberId(1), 16).forEach(full::offer);

        assertThat(full.waitsOver(2000).getLast()).isLessThan(1000);
        assertThat(full.failedViews()).as("the large block missed its deadline").isPositive();
    }

    @Test
    void oneLongOutageDoesNotStretchIt() {
        cluster.startLoad();
        cluster.world.runFor(1000);
        SimNetwork.Rule loss = cluster.world.links().drop(envelope -> envelope.carries(OrderingMessage.class));
        cluster.world.runFor(30_000);

        loss.lift();
        cluster.awaitProgress();

        assertThat(deadlines()).containsOnly(150L);
    }

    /**
     * A liar shows its block to two honest voters as soon as its view begins, and to the rest only when it is due. If those
     * two counted from when they saw it, they would expect the next block long before its honest leader does.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blockShownEarlyToSomeVotersDoesNotMakeTheNextLeaderLookSlow(boolean loaded) {
        if (loaded) {
            cluster.startLoad();
        }
        List<SimNode> leaders = cluster.nextLeaders(7);
        List<SimNode> early = leaders.subList(5, 7);
        new ScriptedAttacks(cluster, List.of(leaders.get(1), leaders.get(3))).previewProposals(early);
        var deadlines = new LongSummaryStatistics();
        cluster.every(50, () -> deadlines().forEach(deadlines::accept));

        cluster.world.runFor(40_000);

        assertThat(deadlines.getMax()).isEqualTo(150);
        for (long view = 1; view < cluster.view(); view++) {
            if (cluster.leaderOf(view).isHonest()) {
                assertThat(cluster.checkers.votesOf(early.getFirst().id(), view))
                        .doesNotContain(Vote.toNullify(view));
            }
        }
    }

    /**
     * Every message is within the delay bound. The liars propose late, and keep their blocks from the next leader, whose
     * turn is then slow too.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void liarsThatAlsoSpoilTheNextLeadersTurnDoNotStretchIt(boolean loaded) {
        if (loaded) {
            cluster.startLoad();
        }
        List<SimNode> leaders = cluster.nextLeaders(7);
        List.of(leaders.get(1), leaders.get(3)).forEach(SimNode::markFaulty);
        cluster.world.links().drop(envelope -> {
            boolean lie = !envelope.from().isHonest() && envelope.carries(Proposal.class);
            boolean withheld = lie
                    && envelope.message() instanceof Proposal proposal
                    && envelope.to()
                            == cluster.leaderOf(proposal.block().header().view() + 1);
            if (!withheld) {
                long millis = envelope.from() == envelope.to() ? 0 : lie ? 110 : 35;
                cluster.world.after(millis, () -> cluster.world.links().inject(envelope));
            }
            return true;
        });
        var deadlines = new LongSummaryStatistics();
        cluster.every(50, () -> deadlines().forEach(deadlines::accept));
        int height = cluster.chain().size();

        cluster.world.runFor(loaded ? 15_000 : 40_000);

        assertThat(deadlines.getMax()).isEqualTo(150);
        assertThat(cluster.chain()).hasSizeGreaterThan(height + 20);
    }

    /** Every honest message is within the delay bound. Each liar proposes late, and keeps its block from two leaders. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void liarsThatKeepTheirBlocksFromSeveralLeadersDoNotStretchIt(int victims) {
        cluster.startLoad();
        cluster.nextLeaders(7).subList(1, 3).forEach(SimNode::markFaulty);
        cluster.world.links().drop(envelope -> {
            boolean honest = envelope.from().isHonest();
            if (honest || !isWithheld(envelope, victims)) {
                long millis = honest ? 40 : envelope.carries(Proposal.class) ? 120 : 0;
                cluster.world.after(
                        envelope.from() == envelope.to() ? 0 : millis,
                        () -> cluster.world.links().inject(envelope));
            }
            return true;
        });
        var deadlines = new LongSummaryStatistics();
        cluster.every(50, () -> deadlines().forEach(deadlines::accept));

        cluster.world.runFor(15_000);

        assertThat(deadlines.getMax()).as("the longest deadline").isEqualTo(150);
    }

    @Test
    void orderersAreNotReadyWhileViewsPassAndNoneIsFinalized() {
        SimNetwork.Rule loss = cluster.world
                .links()
                .drop(envelope -> envelope.message() instanceof Cast(var vote)
                        && vote.statement().choice() == Choice.FINALIZE);
        cluster.world.runFor(15_000);
        cluster.orderer(0).crash();
        cluster.orderer(0).start();

        for (int look = 0; look < 20; look++) {
            cluster.world.runFor(100);
            assertThat(cluster.orderers()).noneMatch(SimNode::isReady);
        }
        loss.lift();
        cluster.awaitReady(cluster.orderers());
    }

    private boolean isWithheld(SimMessage envelope, int victims) {
        return envelope.message() instanceof Proposal proposal
                && LongStream.iterate(proposal.block().header().view() + 1, view -> view + 1)
                        .mapToObj(cluster::leaderOf)
                        .filter(SimNode::isHonest)
                        .limit(victims)
                        .anyMatch(leader -> leader == envelope.to());
    }

    private static boolean isDelayed(Cluster cluster, SimMessage envelope, Predicate<Block> isSlow, long millis) {
        boolean delayed = envelope.message() instanceof Proposal proposal && isSlow.test(proposal.block());
        if (delayed) {
            cluster.world.after(millis, () -> cluster.world.links().inject(envelope));
        }
        return delayed;
    }

    private List<Long> deadlines() {
        return cluster.honest().stream()
                .map(node -> node.monitor().metric("view_deadline_millis"))
                .toList();
    }
}
