package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockBudget;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.genesis.Timing;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of the five members has 12,600 a second in a bucket of 25,200. The spare holds 16,384, and the ledger takes 70,000. */
class ReservationTest {
    private static final Principal SHARED = NodeId.storage(0);
    private static final Principal GREEDY = new MemberId(4);

    private final Stage stage = new Stage();
    private final Block drainsTheSpare =
            stage.block(stage.first, 1, stage.batches.several(16, SHARED, 1024).toArray(SignedHeader[]::new));

    @Test
    void blockThatOverdrawsTheSpareIsRefused() {
        stage.propose(drainsTheSpare);
        stage.show(Stage.notarize(drainsTheSpare));

        stage.assertRefused(childDrawing(71), Fault.OVERDRAWN);
    }

    @Test
    void blockThatTakesAllThatIsLeftGetsAVoteOnceExecutionHasRoom() {
        Block reserved = stage.block(
                stage.first, 1, stage.batches.several(12, GREEDY, 1024).toArray(SignedHeader[]::new));
        Block spare = stage.block(
                reserved.header(), 2, stage.batches.several(16, SHARED, 1024).toArray(SignedHeader[]::new));
        for (Block block : List.of(reserved, spare)) {
            stage.propose(block);
            stage.show(Stage.finalize(block));
        }
        // Of the 70 that a millisecond yields, the reservation takes 12.6.
        long timeMillis = spare.header().timeMillis() + 1;
        Block child = stage.blockAt(spare.header(), 3, timeMillis, stage.batches.next(SHARED, 57, timeMillis, 1000));

        stage.propose(child);
        reportProgress(0);
        assertThat(stage.votesIn(3)).as("one executor's word may be a lie").isEmpty();

        reportProgress(1);
        assertThat(stage.votesIn(3)).containsExactly(Stage.notarize(child));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void blockThatMisstatesAClosingLevelIsRefused(int error) {
        Block honest = stage.block(stage.first, 1, stage.batches.next(0));
        var levels = new Reservations(0, List.of(1000 * Batches.WEIGHT + error));

        stage.assertRefused(
                Block.after(stage.first, 1, honest.header().timeMillis(), honest.certificate(), levels),
                Fault.OVERDRAWN);
    }

    @Test
    void emptyBlockCannotRefillTheSpareByItsOwnWord() {
        stage.propose(drainsTheSpare);
        stage.show(Stage.notarize(drainsTheSpare));
        BlockHeader parent = drainsTheSpare.header();

        stage.assertRefused(
                Block.after(parent, 2, parent.timeMillis() + 1, AvailabilityCertificate.EMPTY, Reservations.FULL),
                Fault.OVERDRAWN);
    }

    @Test
    void restartedOrdererJudgesTheNextBlockByTheLevelsOfItsLastFinalOne() {
        stage.propose(drainsTheSpare);
        stage.show(Stage.finalize(drainsTheSpare));
        Block empty = stage.blockAt(
                drainsTheSpare.header(), 2, drainsTheSpare.header().timeMillis() + 1);
        stage.propose(empty);
        stage.show(Stage.finalize(empty));
        stage.world.runFor(2000);
        stage.cutPowerAndRestart();
        assertThat(stage.node.height()).isEqualTo(2);
        Block next = stage.blockAt(empty.header(), 3, empty.header().timeMillis() + 1);
        assertThat(next.reservations()).isNotEqualTo(Reservations.FULL);

        stage.propose(next);

        assertThat(stage.votesIn(3)).contains(Stage.notarize(next));
    }

    /** With one orderer down every vote is needed, and the checkers fail the run if an honest leader is blamed. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedOrWipedOrdererCarriesTheQuorumWhileTheBucketsAreEmpty(boolean wiped) {
        var cluster = new Cluster(1, 4);
        cluster.saturate(GREEDY, 1000);
        cluster.saturate(SHARED, 1000);
        cluster.startLoad();
        cluster.world.runFor(6000);

        if (wiped) {
            cluster.orderer(0).wipe();
        } else {
            cluster.orderer(0).cutPower();
            cluster.orderer(0).start();
        }
        cluster.awaitReady(cluster.orderers());
        cluster.remind(cluster.orderer(0));
        cluster.orderer(1).crash();
        int height = cluster.chain().size();
        cluster.world.runFor(2000);

        assertThat(cluster.chain().subList(height, cluster.chain().size()))
                .hasSizeGreaterThan(15)
                .allMatch(block -> block.reservations().spareDeficit() > 0);
    }

    @Test
    void theSpareIsSharedEquallyAndMembersWithinTheirReservationsDoNotWaitForIt() {
        var cluster = new Cluster(1, 4);
        List<Principal> lanes = List.of(SHARED, NodeId.storage(1), NodeId.storage(2));
        cluster.saturate(SHARED, 1000);
        cluster.saturate(lanes.get(1), 400);
        cluster.saturate(lanes.get(2), 100);
        cluster.every(100, () -> cluster.offer(cluster.batches.next(0)));

        for (int probe = 0; probe < 100; probe++) {
            assertThat(cluster.awaitOrdered(cluster.offer(cluster.batches.next(1))))
                    .isLessThan(125);
        }

        long total = lanes.stream().mapToLong(cluster::weightOf).sum();
        assertThat(total).as("the spare is used up").isGreaterThan(490_000);
        assertThat(lanes)
                .map(cluster::weightOf)
                .allSatisfy(weight -> assertThat(weight).isBetween(total * 30 / 100, total * 37 / 100));
    }

    /** The small batches come in the same acknowledgements as another member's, and take nearly all that the reservation yields. */
    @Test
    void aLargeBatchIsNotStarvedByTheLaterOnesOfItsOwnLane() {
        var keys = new TestGenesis(new NetworkSize(4, 60, 4), Timing.STANDARD, 5);
        var capacity = new Capacity(
                1603, List.of(200, 1, 1, 1, 1400), keys.genesis().capacity().dispersers());
        var cluster = new Cluster(new SimWorld(1, keys.with(capacity)));
        cluster.batches.several(16, SHARED, 1024).forEach(batch -> cluster.awaitOrdered(cluster.offer(batch)));
        cluster.saturate(SHARED, 100);
        cluster.world.runFor(2000);
        cluster.batches.several(4, GREEDY, 1024).forEach(batch -> cluster.awaitOrdered(cluster.offer(batch)));

        SignedHeader large = cluster.offer(cluster.batches.next(GREEDY, 1024));
        cluster.every(100, () -> {
            var small = List.of(cluster.batches.next(new MemberId(0), 16), cluster.batches.next(GREEDY, 135));
            for (int holder = 0; holder < 40; holder++) {
                cluster.holder(holder)
                        .sendToAll(keys.genesis().ordering().nodes(), cluster.batches.acknowledged(holder, small));
            }
        });

        assertThat(cluster.awaitOrdered(large)).isLessThan(1500);
    }

    @Test
    void floodOfEveryLaneIsHeldToTheLedgersCapacity() {
        var cluster = new Cluster(1, 4);
        cluster.world.genesis().lanes().forEach(lane -> cluster.saturate(lane, 1000));

        cluster.world.runFor(10_000);

        assertThat(cluster.chain().stream().mapToLong(Block::weight).sum())
                .isBetween(
                        700_000L,
                        BlockBudget.maxWeightWithin(cluster.world.genesis().capacity(), 10_000));
        assertThat(cluster.failedViews()).isZero();
    }

    /** It comes a millisecond after its parent, in which the ledger's capacity yields 70. */
    private Block childDrawing(int weight) {
        long timeMillis = drainsTheSpare.header().timeMillis() + 1;
        return stage.blockAt(
                drainsTheSpare.header(), 2, timeMillis, stage.batches.next(SHARED, weight, timeMillis, 1000));
    }

    private void reportProgress(int executor) {
        stage.world.scripted(NodeId.execution(executor)).send(stage.node.id(), new Progress(1));
        stage.settle();
    }
}
