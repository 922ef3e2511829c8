package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each batch here has a quorum of signatures of its own, so fourteen fill a certificate. */
class LargeBlocksTest {
    private static final int LARGE_BYTES = 15_000;
    private static final int FULL_BYTES = 28_000;

    /** The bound on the wait in a member's own lane, with no faulty leader. */
    private static final long BOUND_MILLIS = 1000;

    private final Cluster cluster = new Cluster(
            new SimWorld(1, new TestGenesis(new NetworkSize(7, 60, 4), Timing.STANDARD, Capacity.standard(45, 60))));

    @Test
    void blocksThatAreNeitherFinalizedNorNullifiedDoNotFollowEachOtherForLong() {
        makeLargeBlocksLate();
        startLoad();

        assertThat(cluster.waitsOver(2000).getLast()).isLessThan(BOUND_MILLIS);
    }

    @Test
    void afterOneWasLateNoneIsFullForALap() {
        SimNetwork.Rule lateness = makeLargeBlocksLate();
        assertThat(largestBlockOfABurst()).isGreaterThan(FULL_BYTES);
        lateness.lift();

        assertThat(largestBlockOfABurst()).isBetween(LARGE_BYTES, FULL_BYTES);

        cluster.world.runFor(8000);
        assertThat(largestBlockOfABurst()).isGreaterThan(FULL_BYTES);
    }

    @Test
    void noneIsCutWhileTheyAreFinalized() {
        cluster.world.links().delay(envelope -> envelope.from() == envelope.to() ? 0 : 45);
        startLoad();
        cluster.world.runFor(500);
        int before = cluster.chain().size();

        cluster.world.runFor(1000);

        assertThat(cluster.chain().stream().skip(before))
                .hasSizeGreaterThan(5)
                .allMatch(block -> block.bytes() > LARGE_BYTES);
    }

    @Test
    void everyThirdBlockIsSmallWhileLargeOnesAreLate() {
        makeLargeBlocksLate();
        startLoad();

        cluster.world.runFor(1500);

        assertThat(sizesFrom(0)).doesNotContainPattern("[LF]{3}").containsPattern("[LF]{2}s[LF]{2}s");
    }

    /** The late block's child is built before anybody can know that it was late. */
    @Test
    void exactlyOneLapOfBlocksIsCutAfterALateOne() {
        startFullLoad();
        cluster.world.runFor(300);
        long lateView = cluster.view() + 1;
        cluster.world
                .links()
                .drop(envelope -> envelope.message() instanceof Cast(var vote)
                        && vote.statement().choice() == Vote.Choice.FINALIZE
                        && vote.statement().view() == lateView);

        cluster.world.runUntil(() -> cluster.view() > lateView + 11);

        assertThat(sizesFrom(lateView))
                .startsWith("FF" + "L".repeat(cluster.orderers().size()) + "F");
    }

    /** No block is final yet when the next view begins. */
    @Test
    void fullBlocksStayFullWhileEachIsFinalBeforeItsChildIsNotarized() {
        cluster.world.links().delay(envelope -> envelope.from() == envelope.to() ? 0 : 45);
        startFullLoad();
        cluster.world.runFor(400);
        long fromView = cluster.view();

        cluster.world.runFor(800);

        assertThat(sizesFrom(fromView)).matches("F{5,}");
    }

    @Test
    void aBacklogOfSeveralBlocksDoesNotWaitForTheTicks() {
        long longestMillis = offerOneInEachOf(45).stream()
                .mapToLong(cluster::awaitOrdered)
                .max()
                .orElseThrow();

        assertThat(cluster.chain()).filteredOn(block -> !block.isEmpty()).hasSizeGreaterThan(3);
        assertThat(longestMillis).isLessThan(300);
    }

    @Test
    void blocksAreFullWhenEveryMemberHasABacklog() {
        IntStream.range(0, 10).forEach(_ -> offerOneInEachOf(45));

        cluster.world.runFor(500);

        assertThat(cluster.chain().stream().filter(block -> !block.isEmpty()).limit(4))
                .hasSize(4)
                .allMatch(block -> block.bytes() > FULL_BYTES);
    }

    /** An honest disperser has at most 32 batches under way. */
    @ParameterizedTest
    @CsvSource({"true, 32, true", "true, 64, false", "false, 32, false"})
    void onACrowdedMachineAnHonestDispersersBacklogFillsABlock(boolean crowded, int batches, boolean fills) {
        cluster.orderers().forEach(orderer -> orderer.setCrowded(crowded));
        cluster.batches
                .several(batches, cluster.world.genesis().dispersers().getFirst(), 100)
                .forEach(cluster::offer);

        cluster.world.runFor(500);

        Block first = cluster.chain().stream()
                .filter(block -> !block.isEmpty())
                .findFirst()
                .orElseThrow();
        assertThat(first.bytes() > FULL_BYTES).isEqualTo(fills);
    }

    @Test
    void aSharedLaneIsNotPassedOverWhileEveryMemberHasABacklog() {
        IntStream.range(0, 10).forEach(_ -> offerOneInEachOf(45));
        cluster.world.runFor(200);

        SignedHeader shared = cluster.offer(
                cluster.batches.next(cluster.world.genesis().dispersers().getFirst(), 500));

        assertThat(cluster.awaitOrdered(shared)).isLessThan(Timing.STANDARD.receiptDeadlineMillis() / 2);
    }

    /** A letter for each final block from this view on: small, large or full. */
    private String sizesFrom(long view) {
        return cluster.chain().stream()
                .filter(block -> block.header().view() >= view)
                .map(block -> block.bytes() > FULL_BYTES ? "F" : block.bytes() > LARGE_BYTES ? "L" : "s")
                .collect(Collectors.joining());
    }

    /** The lanes take turns, so that none floods. */
    private void startFullLoad() {
        var offered = new AtomicInteger();
        cluster.every(
                100,
                () -> IntStream.range(0, 13)
                        .forEach(_ ->
                                cluster.offer(cluster.batches.next(new MemberId(offered.getAndIncrement() % 45), 16))));
    }

    /**
     * A large block is late for one honest voter, and the liars abstain. Its view then has too few votes to finalize it,
     * and too few to nullify it.
     */
    private SimNetwork.Rule makeLargeBlocksLate() {
        var largeViews = new HashSet<Long>();
        return cluster.world.links().drop(envelope -> {
            if (envelope.message() instanceof Proposal proposal
                    && proposal.block().bytes() > LARGE_BYTES) {
                largeViews.add(proposal.block().header().view());
            }
            return envelope.message() instanceof Cast(var vote)
                    && vote.statement().choice() == Vote.Choice.FINALIZE
                    && largeViews.contains(vote.statement().view());
        });
    }

    private int largestBlockOfABurst() {
        int before = cluster.chain().size();
        offerOneInEachOf(14).forEach(cluster::awaitOrdered);
        return cluster.chain().stream()
                .skip(before)
                .mapToInt(Block::bytes)
                .max()
                .orElseThrow();
    }

    private List<SignedHeader> offerOneInEachOf(int lanes) {
        return IntStream.range(0, lanes)
                .mapToObj(lane -> cluster.offer(cluster.batches.next(new MemberId(lane), 16)))
                .toList();
    }

    private void startLoad() {
        cluster.every(100, () -> offerOneInEachOf(8));
    }
}
