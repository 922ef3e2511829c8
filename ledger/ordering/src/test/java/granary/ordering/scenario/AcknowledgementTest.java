package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.StorageMessage.Acknowledged;
import granary.protocol.verify.Fault;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sixty holders, of which the first forty are honest and the last twenty lie. */
class AcknowledgementTest {
    private static final Principal LYING_MEMBER = new MemberId(4);
    private static final int FIRST_LIAR = 40;

    private final Cluster cluster = new Cluster(new SimWorld(1, new NetworkSize(4, 60, 4)));
    private final List<NodeId> orderers = cluster.world.genesis().ordering().nodes();

    /** A tick and a round take under 125 ms, apart from the three writes of a vote mark, of up to 4 ms each. */
    @ParameterizedTest(name = "vote marks take time: {0}")
    @CsvSource({"false, 125", "true, 137"})
    void holderThatNamesEndlessJunkFillsOnlyItsOwnPlacesAndStopsNobody(boolean marksTakeTime, long limitMillis) {
        if (!marksTakeTime) {
            cluster.orderers().forEach(node -> node.voteMark().makeInstant());
        }
        List<Principal> lanes = new ArrayList<>(cluster.world.genesis().lanes());
        int places = 64 * lanes.size();
        lanes.add(NodeId.storage(59));
        cluster.every(
                40,
                () -> lanes.forEach(
                        lane -> tell(orderers, 59, cluster.batches.several(Acknowledgement.MAX_BATCHES, lane, 16))));
        cluster.startLoad();

        assertThat(cluster.waitsOver(3000).getLast()).isLessThan(limitMillis);
        assertThat(cluster.orderer(0).monitor().metric("pool")).isLessThan(places + 10);
    }

    @Test
    void forgedAcknowledgementsThatComeFirstAreFoundAndCostNoView() {
        for (int viewState = 0; viewState < 8; viewState++) {
            SignedHeader batch = cluster.batches.next(0);
            liars().forEach(liar -> cluster.holder(liar)
                    .sendToAll(
                            orderers, new Acknowledged(new Acknowledgement(List.of(batch), liar, batch.signature()))));
            cluster.world.runFor(5);

            assertThat(cluster.awaitOrdered(cluster.offer(batch))).isLessThan(125);
        }

        assertThat(cluster.failedViews()).isZero();
        assertThat(cluster.orderers())
                .allMatch(node ->
                        liars().allMatch(liar -> node.monitor().hasBlamed(NodeId.storage(liar), Fault.BAD_SIGNATURE)));
    }

    @Test
    void trueHeaderUnderAFalseSignatureDoesNotTakeTheTrueOnesPlace() {
        SignedHeader batch = cluster.batches.next(0);
        var spoilt = new SignedHeader(batch.header(), cluster.batches.next(0).signature());
        liars().forEach(liar -> tell(orderers, liar, List.of(spoilt)));
        cluster.world.runFor(5);

        assertThat(cluster.awaitOrdered(cluster.offer(batch))).isLessThan(125);
    }

    @Test
    void nobodyCanAcknowledgeInAnotherHoldersNameOrCountTwice() {
        SignedHeader batch = cluster.batches.next(0);
        IntStream.range(0, 39).forEach(holder -> tell(orderers, holder, List.of(batch)));
        tell(orderers, 0, List.of(batch, batch));
        tell(orderers, 1, List.of(cluster.batches.next(1), batch));
        cluster.holder(59).sendToAll(orderers, cluster.batches.acknowledged(39, List.of(batch)));

        cluster.world.runFor(1000);

        assertThat(cluster.isOrdered(batch)).isFalse();
        assertThat(cluster.orderer(0).monitor().hasBlamed(NodeId.storage(59), Fault.UNEXPECTED_MESSAGE))
                .isTrue();
    }

    /** If each repeat counted, the voters would think that an honest holder had told the leader, and expect a block. */
    @Test
    void holderThatRepeatsItselfToTheVotersCannotMakeTheLeadersViewFail() {
        List<NodeId> voters = cluster.world.genesis().ordering().nodesExcept(NodeId.ordering(0));
        cluster.every(330, () -> {
            List<SignedHeader> batch = cluster.batches.several(1, LYING_MEMBER, 16);
            IntStream.rangeClosed(0, cluster.world.genesis().storage().faults())
                    .forEach(_ -> tell(voters, FIRST_LIAR, batch));
        });

        cluster.world.runFor(5000);

        assertThat(cluster.chain()).hasSizeGreaterThan(10);
        assertThat(cluster.orderers()).allMatch(node -> node.monitor().metric("views.timed_out") == 0);
    }

    @Test
    void acknowledgementsPaddedWithJunkAreLeftOutWhenHonestOnesWillDo() {
        for (int viewState = 0; viewState < 8; viewState++) {
            SignedHeader batch = cluster.batches.next(0);
            liars().forEach(liar -> tell(orderers, liar, padded(batch, Acknowledgement.MAX_BATCHES - 1)));
            cluster.world.runFor(5);

            assertThat(cluster.awaitOrdered(cluster.offer(batch))).isLessThan(125);
        }

        assertThat(cluster.chain())
                .allMatch(block -> block.certificate().others().isEmpty());
    }

    /** The liars tell all but one orderer. With one honest holder, which tells everybody, the voters expect a block. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acknowledgementsShownToVotersButNotToTheLeaderCannotMakeItsViewFail(boolean withAnHonestHolder) {
        List<NodeId> voters = cluster.world.genesis().ordering().nodesExcept(NodeId.ordering(0));
        cluster.every(330, () -> {
            List<SignedHeader> batch = cluster.batches.several(1, LYING_MEMBER, 16);
            liars().forEach(liar -> tell(voters, liar, batch));
            if (withAnHonestHolder) {
                tell(orderers, 0, batch);
            }
        });

        cluster.world.runFor(10_000);

        assertThat(cluster.chain()).hasSizeGreaterThan(20);
        assertThat(cluster.orderers()).allMatch(node -> node.monitor().metric("views.timed_out") == 0);
    }

    /**
     * Lying members give their batches to only twenty honest holders. So their certificates need the liars'
     * acknowledgements, which are padded until two such batches leave no room in a block for a third.
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void batchesWithCostlyCertificatesDoNotCrowdOutHonestOnes(boolean inASharedLane) {
        cluster.every(
                100,
                () -> IntStream.of(2, 3, 4).forEach(member -> {
                    SignedHeader costly = cluster.batches.next(new MemberId(member), 16);
                    IntStream.range(0, 20).forEach(holder -> tell(orderers, holder, List.of(costly)));
                    liars().forEach(liar -> tell(orderers, liar, padded(costly, Acknowledgement.MAX_BATCHES - 3)));
                }));
        Principal lane = inASharedLane ? NodeId.storage(0) : new MemberId(0);
        cluster.every(100, () -> cluster.offer(cluster.batches.next(lane, 500)));

        assertThat(cluster.waitsOver(2000).getLast()).isLessThan(125);
    }

    /**
     * Nine lanes have such batches. Lying members also scatter junk among the honest holders, so that no two of those sign
     * the same list, and an honest batch needs a little more than its lane's first share of the room.
     */
    @Test
    void honestBatchThatNeedsMoreThanItsShareStillComesBeforeTheCostliest() {
        Principal honest = new MemberId(0);
        List<Principal> lying = cluster.world.genesis().lanes().stream()
                .filter(lane -> !lane.equals(honest))
                .limit(9)
                .toList();
        cluster.every(
                100,
                () -> lying.forEach(lane -> {
                    SignedHeader costly = cluster.batches.next(lane, 16);
                    IntStream.range(0, 20).forEach(holder -> tell(orderers, holder, List.of(costly)));
                    liars().forEach(liar -> tell(orderers, liar, padded(costly, Acknowledgement.MAX_BATCHES - 3)));
                }));
        cluster.every(100, () -> {
            SignedHeader batch = cluster.offer(cluster.batches.next(honest, 500), List.of());
            IntStream.range(0, FIRST_LIAR).forEach(holder -> tell(orderers, holder, padded(batch, 3)));
        });

        assertThat(cluster.waitsOver(1000).getLast()).isLessThan(125);
    }

    /** The honest batch needs two fifths of the room, which is over the first share, and each lying lane's needs all of it. */
    @Test
    void honestBatchThatMissesTheFirstRoundComesBeforeThoseThatNeedAllTheRoom() {
        Principal honest = new MemberId(0);
        cluster.every(100, () -> {
            for (Principal lane : cluster.world.genesis().lanes()) {
                boolean isHonest = lane.equals(honest);
                SignedHeader batch = isHonest
                        ? cluster.offer(cluster.batches.next(lane, 100), List.of())
                        : cluster.batches.next(lane, 16);
                int junk = isHonest ? 10 : Acknowledgement.MAX_BATCHES - 1;
                IntStream.range(0, FIRST_LIAR).forEach(holder -> tell(orderers, holder, padded(batch, junk)));
            }
        });

        assertThat(cluster.waitsOver(1000).getLast()).isLessThan(125);
    }

    private List<SignedHeader> padded(SignedHeader batch, int junk) {
        return Stream.concat(Stream.of(batch), cluster.batches.several(junk, NodeId.storage(59), 16).stream())
                .toList();
    }

    private void tell(List<NodeId> whom, int holder, List<SignedHeader> batches) {
        cluster.holder(holder).sendToAll(whom, cluster.batches.acknowledged(holder, batches));
    }

    private static IntStream liars() {
        return IntStream.range(FIRST_LIAR, 60);
    }
}
