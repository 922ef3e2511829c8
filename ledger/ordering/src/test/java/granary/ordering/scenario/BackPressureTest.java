package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Block;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimProcess;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Thirteen executors, of which five make a seal and four may lie. */
class BackPressureTest {
    private static final Principal SHARED = NodeId.storage(0);

    private Cluster cluster = new Cluster(new SimWorld(1, new NetworkSize(4, 4, 13)));

    @Test
    void stalledExecutionStopsTheSpareFirstAndTheReservationsAfterIt() {
        cluster.stallExecutionAt(0);
        cluster.every(100, () -> {
            // In one acknowledgement, so that no early block takes one of the two alone.
            var both = List.of(cluster.batches.next(SHARED, 1000), cluster.batches.next(new MemberId(0), 1000));
            for (int holder = 0; holder < cluster.world.genesis().storage().quorum(); holder++) {
                cluster.holder(holder)
                        .sendToAll(
                                cluster.world.genesis().ordering().nodes(), cluster.batches.acknowledged(holder, both));
            }
        });

        cluster.world.runFor(6000);

        assertThat(cluster.weightOf(SHARED)).isEqualTo(14_000);
        assertThat(cluster.weightOf(new MemberId(0))).isEqualTo(18_000);
        assertThat(cluster.chain().getLast().isEmpty()).isTrue();
        assertThat(cluster.failedViews()).isZero();

        cluster.stallExecutionAt(Long.MAX_VALUE);
        cluster.awaitProgress();
    }

    /** Of four holders one may lie. It tells only the first orderer that it works at half pace. */
    @ParameterizedTest
    @CsvSource({"2, false, 32000", "3, true, 65000", "3, false, 65000"})
    void theWindowsAreWideOnlyWhenEveryVoterAllowsForHalfPace(int slowHolders, boolean firstLies, long weight) {
        cluster.world.links().rewrite(envelope -> {
            boolean slow = IntStream.range(firstLies && envelope.to() != cluster.orderer(0) ? 1 : 0, slowHolders)
                    .anyMatch(holder -> envelope.from().is(NodeId.storage(holder)));
            return envelope.message() instanceof Acknowledged sent
                    ? new Acknowledged(sent.acknowledgement(), slow)
                    : envelope.message();
        });
        cluster.stallExecutionAt(0);
        cluster.saturate(new MemberId(0), 1000);
        cluster.world.runFor(6000);

        assertThat(cluster.weightOf(new MemberId(0))).isEqualTo(weight);
        assertThat(cluster.failedViews()).isZero();
    }

    @Test
    void fourExecutorsThatClaimToBeAheadCannotLiftIt() {
        lie(_ -> Long.MAX_VALUE);
        cluster.stallExecutionAt(0);
        cluster.saturate(SHARED, 1000);
        cluster.saturate(new MemberId(0), 1000);

        cluster.world.runFor(5000);

        assertThat(cluster.chain().stream().mapToLong(Block::weight).sum()).isEqualTo(32_000);
    }

    @Test
    void fourExecutorsThatClaimToBeBehindSlowNobody() {
        lie(_ -> 0);

        for (int batch = 0; batch < 100; batch++) {
            assertThat(cluster.awaitOrdered(cluster.offer(cluster.batches.next(SHARED, 1000))))
                    .isLessThan(125);
        }
    }

    /** How much passes depends on when the flattered orderer leads, which is fixed only before version 3. */
    @Test
    void executorsThatFlatterOneLeaderLetLittleMoreThrough() {
        cluster = new Cluster(new SimWorld(1, new TestGenesis(new NetworkSize(4, 4, 13)).atVersion(2)));

        executorsThatTellTheLeaderOneThingAndTheVotersAnotherCannotMakeAProposalFail();

        assertThat(cluster.weightOf(SHARED)).isLessThanOrEqualTo(200_000L);
    }

    /** One honest executor is far ahead of the other eight, so the liars can make five with it for whom they choose. */
    @Test
    void executorsThatTellTheLeaderOneThingAndTheVotersAnotherCannotMakeAProposalFail() {
        SimNode flattered = cluster.orderer(0);
        lie(orderer -> orderer == flattered ? Long.MAX_VALUE : 0);
        cluster.world
                .links()
                .rewrite(envelope -> envelope.message() instanceof Progress(long height)
                                && IntStream.range(0, 8)
                                        .anyMatch(slow -> envelope.from().is(NodeId.execution(slow)))
                        ? new Progress(Math.max(0, height - 10))
                        : envelope.message());
        cluster.saturate(SHARED, 1000);

        cluster.world.runFor(10_000);

        // A hundred blocks, of which any ten hold at most the spare's window.
        assertThat(cluster.weightOf(SHARED)).isBetween(100_000L, 28_672L * 10);
        assertThat(cluster.orderers()).allMatch(node -> node.monitor().metric("views.timed_out") == 0);
    }

    @Test
    void aMemberKeepsItsOwnWindowWhenOthersHaveFilledTheSharedOne() {
        cluster.stallExecutionAt(0);
        cluster.saturate(new MemberId(0), 1000);
        cluster.world.runFor(5000);
        assertThat(cluster.weightOf(new MemberId(0))).isEqualTo(32_000);

        assertThat(cluster.awaitOrdered(cluster.offer(cluster.batches.next(new MemberId(1), 1000))))
                .isLessThan(125);
        cluster.saturate(new MemberId(1), 1000);
        cluster.world.runFor(5000);

        assertThat(cluster.weightOf(new MemberId(1))).isEqualTo(16_000);
        assertThat(cluster.failedViews()).isZero();
    }

    @Test
    void soDoesASharedLane() {
        cluster.stallExecutionAt(0);
        cluster.saturate(new MemberId(0), 1000);
        cluster.world.runFor(5000);

        assertThat(cluster.awaitOrdered(cluster.offer(cluster.batches.next(SHARED, 1000))))
                .isLessThan(125);
        cluster.saturate(SHARED, 1000);
        cluster.world.runFor(5000);

        assertThat(cluster.weightOf(SHARED)).isBetween(2000L, 16_384L);
        assertThat(cluster.failedViews()).isZero();
    }

    @Test
    void restartedOrderersStillCountWhatHasNotRun() {
        cluster.stallExecutionAt(0);
        cluster.every(100, () -> cluster.offer(cluster.batches.next(new MemberId(0), 1000)));
        cluster.world.runFor(5000);

        for (SimNode orderer : cluster.orderers()) {
            orderer.crash();
            orderer.start();
            cluster.awaitReady(cluster.orderers());
        }
        int height = cluster.chain().size();
        cluster.world.runFor(5000);

        assertThat(cluster.weightOf(new MemberId(0))).isEqualTo(32_000);
        assertThat(cluster.chain().size()).isGreaterThan(height + 45);
    }

    @Test
    void fiveExecutorsAloneCarryAWholeReservation() {
        cluster.world
                .links()
                .rewrite(envelope -> envelope.carries(Progress.class) && isAmongTheFirstEight(envelope.from())
                        ? null
                        : envelope.message());
        cluster.every(100, () -> cluster.offer(cluster.batches.next(new MemberId(0), 1000)));

        assertThat(cluster.waitsOver(10_000).getLast()).isLessThan(125);
        assertThat(cluster.failedViews()).isZero();
    }

    @Test
    void theShortcutStaysOpenWhileEightExecutorsCatchUp() {
        holdBackEightExecutors(_ -> 0);
        Principal shortcut = cluster.world.genesis().dispersers().getFirst();
        cluster.every(100, () -> cluster.offer(cluster.batches.next(shortcut, 500)));

        assertThat(cluster.waitsOver(10_000).getLast()).isLessThan(125);
        assertThat(cluster.failedViews()).isZero();
    }

    @Test
    void aDeadLeaderCostsNoSecondViewWhileEightExecutorsCatchUp() {
        holdBackEightExecutors(_ -> 0);
        cluster.every(100, () -> cluster.offer(cluster.batches.next(new MemberId(0), 1000)));
        cluster.world.runFor(5000);
        cluster.orderer(3).crash();

        assertThat(cluster.waitsOver(3000).getLast()).isLessThan(125);
        assertThat(cluster.failedViews()).isPositive();
    }

    /** The liars and the one honest executor that is ahead make five for the flattered leader alone. */
    @Test
    void executorsThatFlatterALeaderCannotMakeItsReservedBatchesFail() {
        SimNode flattered = cluster.orderer(0);
        lie(orderer -> orderer == flattered ? Long.MAX_VALUE : 0);
        holdBackEightExecutors(height -> Math.max(0, height - 5));
        IntStream.range(0, 5).forEach(member -> cluster.saturate(new MemberId(member), 1000));

        cluster.world.runFor(10_000);

        assertThat(cluster.chain().stream().mapToLong(Block::weight).sum()).isGreaterThan(600_000);
        assertThat(cluster.failedViews()).isZero();
    }

    /** Two of the four orderers are flattered, which is no quorum. */
    @Test
    void orderingGoesOnWhenExecutionIsOutAndLiarsFlatterSomeLeaders() {
        lie(orderer -> orderer == cluster.orderer(0) || orderer == cluster.orderer(1) ? Long.MAX_VALUE : 0);
        holdBackEightExecutors(_ -> 0);
        cluster.saturate(new MemberId(0), 1000);
        cluster.world.runFor(5000);
        int height = cluster.chain().size();

        cluster.world.runFor(10_000);

        assertThat(cluster.weightOf(new MemberId(0))).isEqualTo(32_000);
        assertThat(cluster.chain().subList(height, cluster.chain().size()))
                .hasSizeGreaterThan(30)
                .as("a flattered leader succeeds after a failed view")
                .anyMatch(block -> List.of(cluster.orderer(0), cluster.orderer(1))
                        .contains(cluster.leaderOf(block.header().view())));
    }

    private void holdBackEightExecutors(LongUnaryOperator reported) {
        cluster.world
                .links()
                .rewrite(envelope ->
                        envelope.message() instanceof Progress(long height) && isAmongTheFirstEight(envelope.from())
                                ? new Progress(reported.applyAsLong(height))
                                : envelope.message());
    }

    private static boolean isAmongTheFirstEight(SimProcess process) {
        return IntStream.range(0, 8).anyMatch(executor -> process.is(NodeId.execution(executor)));
    }

    /** The last four tell each orderer the height that the function gives for it. */
    private void lie(ToLongFunction<SimProcess> heightFor) {
        cluster.world
                .links()
                .rewrite(envelope -> envelope.carries(Progress.class)
                                && IntStream.range(9, 13)
                                        .anyMatch(liar -> envelope.from().is(NodeId.execution(liar)))
                        ? new Progress(heightFor.applyAsLong(envelope.to()))
                        : envelope.message());
    }
}
