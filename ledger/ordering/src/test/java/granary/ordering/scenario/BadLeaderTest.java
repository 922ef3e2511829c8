package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote.Choice;
import granary.protocol.genesis.MemberId;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.verify.Fault;
import granary.testbed.byzantine.plan.Lie;
import granary.testbed.byzantine.plan.LieVariant;
import granary.testbed.byzantine.plan.Tactic;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testkit.Slow;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The limits here are in simulated time. An honest chain orders a batch within a tick of 100 ms and a view of 25. */
@Slow
class BadLeaderTest {
    private static final long DEADLINE_MILLIS = 150;
    private static final Tactic NEVER_PROPOSE = Tactic.usual(Lie.STALL).with(LieVariant.TIMEOUT);

    private final Cluster cluster = new Cluster(1, 7);
    private final List<SimNode> liars = cluster.nextLeaders(2);

    /** The longest wait when so many bad leaders come in a row. A batch just misses a block, whose view takes 25 ms, and
     * a tick passes. Each bad leader costs one deadline and a round of votes, and then an honest view follows. */
    static long boundMillis(int badLeaders) {
        return 25 + 100 + badLeaders * (DEADLINE_MILLIS + 10) + 25;
    }

    /** The leader proposes so long after it should have. A tactic counts that in hundredths of the view's deadline. */
    static Tactic late(Lie lie, long millis) {
        return Tactic.usual(lie).with(LieVariant.LATE).at((int) Math.ceilDiv(100 * millis, DEADLINE_MILLIS));
    }

    static Stream<Named<BiConsumer<Cluster, List<SimNode>>>> stalls() {
        return Stream.of(
                lying("vote but never propose", NEVER_PROPOSE),
                lying("propose just too late", late(Lie.SLOW_LEADER, 160)),
                lying("propose an empty block just in time", late(Lie.STALL, 130)),
                inSteps(70),
                inSteps(140),
                inSteps(390));
    }

    private static Named<BiConsumer<Cluster, List<SimNode>>> lying(String name, Tactic tactic) {
        return Named.of(name, (cluster, liars) -> cluster.lie(tactic, liars));
    }

    private static Named<BiConsumer<Cluster, List<SimNode>>> inSteps(long millis) {
        return Named.of(
                "stall in steps of " + millis + " ms",
                (cluster, liars) -> new ScriptedAttacks(cluster, liars).stallInSteps(millis));
    }

    @ParameterizedTest
    @MethodSource("stalls")
    void twoLeadersThatStallCostOneDeadlineEachFromTheFirstMoment(BiConsumer<Cluster, List<SimNode>> stall) {
        stall.accept(cluster, liars);

        // The lower limit shows that the liars did lie.
        assertThat(longestWait()).isStrictlyBetween(boundMillis(0), boundMillis(2));
    }

    /** The load is a quarter of the peak, so that one block can take all that has waited. */
    @ParameterizedTest
    @MethodSource("stalls")
    void tenLeadersInARowThatStallCostOneDeadlineEachAndCannotStretchIt(BiConsumer<Cluster, List<SimNode>> stall) {
        var full = new Cluster(1, 31);
        full.every(
                25,
                () -> full.offer(
                        full.batches.next(new MemberId(full.world.random().nextInt(4)), 240)));
        full.world.runFor(1000);
        var deadlines = new LongSummaryStatistics();
        full.every(
                50,
                () -> full.honest()
                        .forEach(node -> deadlines.accept(node.monitor().metric("view_deadline_millis"))));

        stall.accept(full, full.nextLeaders(10));

        assertThat(full.waitsOver(9000).getLast()).isStrictlyBetween(boundMillis(2), boundMillis(10));
        assertThat(deadlines.getMax()).isEqualTo(DEADLINE_MILLIS);
    }

    /** What has waited then fills four blocks, but the oldest batches are in the first. */
    @Test
    void tenLeadersInARowThatNeverProposeCostNoMoreAtThePeakLoad() {
        var full = new Cluster(1, 31);
        full.startLoad();
        full.world.runFor(1000);

        full.lie(NEVER_PROPOSE, full.nextLeaders(10));

        assertThat(full.waitsOver(2000).getLast()).isStrictlyBetween(boundMillis(2), boundMillis(10));
    }

    /**
     * Just before their deadlines the liars give up their views, but do not tell the leader that follows them. So
     * those views end before it has voted in them.
     */
    @Test
    void leadersCannotMakeAnHonestOneSeemAbsentByEndingTheirViewsWithoutIt() {
        var full = new Cluster(1, 31);
        full.startLoad();
        full.world.runFor(1000);
        long view = full.view() + 2;
        List<SimNode> three =
                LongStream.range(view, view + 3).mapToObj(full::leaderOf).toList();
        new ScriptedAttacks(full, three).giveUpUnknownTo(full.leaderOf(view + 3), 130);

        full.world.runUntil(() -> full.chain().getLast().header().view() > view + 3, 2000);

        assertThat(full.chain())
                .map(block -> block.header().view())
                .doesNotContain(view, view + 1, view + 2)
                .contains(view + 3);
    }

    /** The liars keep their blocks and their votes to notarize from it, so it first learns of each block when that is final. */
    @Test
    void leadersCannotMakeAnHonestOneSeemAbsentByFinalizingTheirViewsWithoutIt() {
        var full = new Cluster(1, 31);
        full.startLoad();
        full.world.runFor(1000);
        List<SimNode> leaders = full.nextLeaders(11);
        SimNode victim = leaders.getLast();
        long turn = full.view() + 10;
        full.world
                .links()
                .drop(envelope -> envelope.to() == victim
                        && leaders.contains(envelope.from())
                        && !(envelope.message() instanceof Cast(var vote)
                                && vote.statement().choice() == Choice.FINALIZE));

        full.world.runUntil(() -> full.chain().getLast().header().view() > turn, 3000);

        assertThat(full.failedViews()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"50, 350", "100, 350", "350, 470"})
    void slowLeadersCostNoMoreThanTheirDelayOrTheDeadline(long delayMillis, long limitMillis) {
        cluster.lie(late(Lie.SLOW_LEADER, delayMillis), liars);

        assertThat(longestWait()).isLessThan(limitMillis);
    }

    @Test
    void leadersThatDawdleEveryOtherTurnGainNothingByIt() {
        new ScriptedAttacks(cluster, liars).delayProposalsInEveryOtherLap(350);

        assertThat(longestWait()).isLessThan(boundMillis(2));
    }

    @Test
    void censorsDelayABatchByATickEach() {
        new ScriptedAttacks(cluster, liars).onlyCensor();

        assertThat(longestWait()).isLessThan(350);
        assertThat(cluster.honest())
                .as("their blocks are valid")
                .allMatch(node -> node.monitor().blames().isEmpty());
    }

    @Test
    void equivocatorsAreCaughtAndCostLittle() {
        new ScriptedAttacks(cluster, liars).equivocateAndEcho();

        assertThat(longestWait()).isLessThan(350);
        assertThat(cluster.honest())
                .allMatch(node ->
                        liars.stream().allMatch(liar -> node.monitor().hasBlamed(liar.id(), Fault.EQUIVOCATION)));
    }

    @Test
    void leaderThatFailedForLongLeadsAgainInItsNextTurn() {
        SimNetwork.Rule silence = cluster.lie(NEVER_PROPOSE, List.of(liars.getFirst()));
        cluster.startLoad();
        cluster.world.runFor(10_000);

        silence.lift();
        cluster.world.runFor(400);
        long failedViews = cluster.failedViews();
        cluster.world.runFor(2000);

        assertThat(cluster.failedViews()).isPositive().isEqualTo(failedViews);
    }

    @Test
    void orderingResumesSoonAfterEveryLeaderHasFailedForAMinute() {
        SimNetwork.Rule silence = cluster.world.links().drop(envelope -> envelope.carries(Proposal.class));
        cluster.startLoad();
        cluster.world.runFor(60_000);
        assertThat(cluster.orderers()).allMatch(node -> node.monitor().metric("view_deadline_millis") == 4000);

        silence.lift();

        assertThat(cluster.awaitProgress()).as("the deadline is capped").isLessThan(5000);
    }

    private long longestWait() {
        cluster.startLoad();
        return cluster.waitsOver(13_000).getLast();
    }
}
