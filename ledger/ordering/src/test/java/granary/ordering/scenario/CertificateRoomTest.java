package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Timing;
import granary.protocol.message.StorageMessage.SignAlone;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testbed.sim.TestGenesis;
import granary.testkit.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Room in the certificate is reserved. There are 45 members, and sixty holders of which the last twenty lie. */
@Slow
class CertificateRoomTest {
    private static final int MEMBERS = 45;
    private static final int FIRST_LIAR = 40;
    private static final MemberId HONEST = new MemberId(0);

    /** A tick, a round, and the writes of the vote marks. */
    private static final long ONE_BLOCK_MILLIS = 137;

    /** The bound on the whole wait in a member's own lane, with no faulty leader, and with execution's share. */
    private static final long BOUND_MILLIS = 1520;

    private final Cluster cluster = new Cluster(new SimWorld(
            1, new TestGenesis(new NetworkSize(7, 60, 4), Timing.STANDARD, Capacity.standard(MEMBERS, 60))));
    private final List<NodeId> orderers = cluster.world.genesis().ordering().nodes();

    /** Each batch needs a quorum of signatures for itself, and the honest lane is the only one that has used anything. */
    @Test
    void aBatchIsNotPassedByJunkThatIsCertifiedAfterIt() {
        cluster.awaitOrdered(cluster.offer(cluster.batches.next(HONEST, 1000)));
        SignedHeader batch = cluster.offer(cluster.batches.next(HONEST, 100));
        cluster.world.runFor(5);
        lyingLanes(MEMBERS - 1).forEach(lane -> cluster.offer(cluster.batches.next(lane, 16)));

        assertThat(cluster.awaitOrdered(batch)).isLessThan(ONE_BLOCK_MILLIS);
    }

    /** The shared lane has had the most, and has no reservation. Its members would all leave for their own lanes. */
    @Test
    void aSharedLaneIsNotPassedOverWhileMembersOwnLanesFillTheBlocks() {
        NodeId shared = cluster.world.genesis().dispersers().getFirst();
        cluster.every(100, () -> lyingLanes(14).forEach(lane -> cluster.offer(cluster.batches.next(lane, 16))));
        cluster.world.runFor(500);

        for (int i = 0; i < 5; i++) {
            assertThat(cluster.awaitOrdered(cluster.offer(cluster.batches.next(shared, 500))))
                    .isLessThan(2 * ONE_BLOCK_MILLIS);
        }
    }

    /** A full block takes several round trips to send, and is often late. */
    @Test
    void lanesThatWantMoreThanTheirShareDoNotFillTheBlocks() {
        lyingLanes(14).forEach(lane -> cluster.saturate(lane, 16));
        cluster.world.runFor(1000);
        int before = cluster.chain().size();

        cluster.world.runFor(1000);

        int half = AvailabilityCertificate.maxBytes(cluster.world.genesis().storage()) / 2;
        assertThat(cluster.chain().stream().skip(before))
                .hasSizeGreaterThan(5)
                .allMatch(block -> !block.isEmpty() && block.certificate().bytes() <= half);
    }

    /** Each honest holder also names a batch that no other has, and the liars' acknowledgements name nothing needless. */
    @Test
    void holdersThatSignEachBatchApartDoNotMakeALeaderUseTheirSignatures() {
        List<SignedHeader> tick = IntStream.range(0, 20)
                .mapToObj(member -> cluster.batches.next(new MemberId(member), 16))
                .toList();
        tick.forEach(batch -> cluster.offer(batch, List.of()));
        IntStream.range(FIRST_LIAR, 60).forEach(liar -> tick.forEach(batch -> tell(orderers, liar, List.of(batch))));
        IntStream.range(0, FIRST_LIAR).forEach(holder -> tell(orderers, holder, withJunk(tick, 1)));

        tick.forEach(cluster::awaitOrdered);

        assertThat(cluster.chain().stream()
                        .flatMap(block -> block.certificate().groups().stream())
                        .mapToInt(group -> group.holders().count())
                        .sum())
                .as("the signatures in all blocks")
                .isEqualTo(FIRST_LIAR);
    }

    /** The other orderers never see what the lying lanes' batches cost. */
    @Test
    void dearAcknowledgementsThatOnlyTheNextLeadersGetDoNotDelayAnHonestLane() {
        cluster.every(100, () -> {
            List<NodeId> leaders =
                    cluster.nextLeaders(2).stream().map(SimNode::id).toList();
            lyingLanes(14).forEach(lane -> {
                List<SignedHeader> batch = List.of(cluster.batches.next(lane, 16));
                IntStream.range(0, 20).forEach(holder -> tell(orderers, holder, batch));
                IntStream.range(FIRST_LIAR, 60).forEach(liar -> tell(leaders, liar, withJunk(batch, 14)));
            });
        });
        cluster.world.runFor(2000);
        cluster.every(800, () -> cluster.offer(cluster.batches.next(HONEST, 1000)));

        assertThat(cluster.waitsOver(3000).getLast()).isLessThan(ONE_BLOCK_MILLIS);
    }

    /**
     * Fourteen lanes have sent each honest holder different junk, so the honest batch needs half a certificate, and no
     * other batch shares that. They also send just enough thin batches to fill every block.
     */
    @Test
    void aLoneBatchThatScatteredJunkMakesDearIsOrderedWithinTheBound() {
        cluster.every(100, () -> lyingLanes(14).forEach(lane -> cluster.offer(cluster.batches.next(lane, 16))));
        cluster.world.runFor(200);
        SignedHeader batch = cluster.offer(cluster.batches.next(HONEST, 100), List.of());
        IntStream.range(0, FIRST_LIAR).forEach(holder -> tell(orderers, holder, withJunk(List.of(batch), 14)));
        IntStream.range(0, FIRST_LIAR).forEach(holder -> signAloneIfAsked(holder, batch));

        cluster.world.runFor(4220);

        assertThat(cluster.isOrdered(batch))
                .as("whether the honest batch is ordered within the bound")
                .isTrue();
    }

    /** Twenty liars make up the first quorum, and the honest holders that come later have as much junk. */
    @Test
    void holdersThatAcknowledgeADearBatchLateAreAskedToo() {
        cluster.every(100, () -> lyingLanes(14).forEach(lane -> cluster.offer(cluster.batches.next(lane, 16))));
        cluster.world.runFor(200);
        SignedHeader batch = cluster.offer(cluster.batches.next(HONEST, 100), List.of());
        IntStream.range(0, FIRST_LIAR).forEach(holder -> signAloneIfAsked(holder, batch));
        IntStream.range(20, 60).forEach(holder -> tell(orderers, holder, withJunk(List.of(batch), 26)));
        cluster.world.runFor(2 * ONE_BLOCK_MILLIS);
        IntStream.range(0, 20).forEach(holder -> tell(orderers, holder, withJunk(List.of(batch), 26)));

        cluster.world.runFor(2 * ONE_BLOCK_MILLIS);

        assertThat(cluster.isOrdered(batch)).isTrue();
    }

    /** The lying lanes' batches stay dear, because they need twenty liars who pad and never answer. */
    @Test
    void endlessDearBatchesDrawFewQuestionsAndDoNotKeepAnHonestLaneFromItsTurn() {
        cluster.every(100, () -> lyingLanes(14).forEach(lane -> cluster.offer(cluster.batches.next(lane, 16))));
        cluster.every(
                200,
                () -> lyingLanes(MEMBERS - 1).skip(14).forEach(lane -> {
                    List<SignedHeader> dear = List.of(cluster.batches.next(lane, 16));
                    IntStream.range(0, 20).forEach(holder -> tell(orderers, holder, dear));
                    IntStream.range(FIRST_LIAR, 60).forEach(liar -> tell(orderers, liar, withJunk(dear, 6)));
                }));
        cluster.world.runFor(1000);
        SignedHeader batch = cluster.offer(cluster.batches.next(HONEST, 100), List.of());
        IntStream.range(0, FIRST_LIAR).forEach(holder -> signAloneIfAsked(holder, batch));
        IntStream.range(0, FIRST_LIAR).forEach(holder -> tell(orderers, holder, withJunk(List.of(batch), 14)));

        cluster.world.runFor(500);

        assertThat(cluster.isOrdered(batch)).isTrue();
        long allowedEach = 1 + SignAlone.BURST + SignAlone.perSecond(Timing.STANDARD) * 3 / 2;
        assertThat(cluster.holder(59).received(SignAlone.class))
                .flatExtracting(SignAlone::batches)
                .hasSizeBetween(1, (int) allowedEach * orderers.size());
    }

    /** Every other lane keeps batches dear, and the honest lane has a dear one of its own in every second tick. */
    @Test
    void aRunOfDearBatchesIsOrderedWithinTheBoundWhileEveryLaneWantsTurns() {
        var honest = new ArrayList<SignedHeader>();
        IntStream.range(0, FIRST_LIAR).forEach(holder -> signAloneIfAsked(holder, honest));
        cluster.every(100, () -> lyingLanes(14).forEach(lane -> cluster.offer(cluster.batches.next(lane, 16))));
        cluster.every(400, () -> lyingLanes(MEMBERS - 1).forEach(this::offerOneThatStaysDear));
        cluster.world.runFor(1000);

        for (int i = 0; i < 7; i++) {
            SignedHeader batch = cluster.offer(cluster.batches.next(HONEST, 200), List.of());
            honest.add(batch);
            IntStream.range(0, FIRST_LIAR).forEach(holder -> tell(orderers, holder, withJunk(List.of(batch), 14)));
            cluster.world.runFor(200);
        }

        assertThat(honest.stream().mapToLong(cluster::awaitOrdered).max().orElseThrow())
                .as("the longest wait of the honest lane")
                .isLessThan(BOUND_MILLIS);
    }

    /** The lane cuts twice in a tick. */
    @Test
    void soIsARunOfTwoProcesses() {
        var honest = new ArrayList<SignedHeader>();
        IntStream.range(0, FIRST_LIAR).forEach(holder -> signAloneIfAsked(holder, honest));
        cluster.every(100, () -> lyingLanes(14).forEach(lane -> cluster.offer(cluster.batches.next(lane, 16))));
        cluster.every(400, () -> lyingLanes(MEMBERS - 1).forEach(this::offerOneThatStaysDear));
        cluster.world.runFor(1000);

        for (int i = 0; i < 60; i++) {
            SignedHeader batch = cluster.offer(cluster.batches.next(HONEST, 50), List.of());
            honest.add(batch);
            IntStream.range(0, FIRST_LIAR).forEach(holder -> tell(orderers, holder, withJunk(List.of(batch), 14)));
            cluster.world.runFor(50);
        }

        assertThat(honest.stream().map(cluster::awaitOrdered)).allMatch(waitMillis -> waitMillis < BOUND_MILLIS);
    }

    private void offerOneThatStaysDear(MemberId lane) {
        List<SignedHeader> dear = List.of(cluster.batches.next(lane, 16));
        IntStream.range(0, 20).forEach(holder -> tell(orderers, holder, dear));
        IntStream.range(FIRST_LIAR, 60).forEach(liar -> tell(orderers, liar, withJunk(dear, 6)));
    }

    private void signAloneIfAsked(int holder, List<SignedHeader> batches) {
        cluster.holder(holder)
                .on(
                        SignAlone.class,
                        (orderer, request) -> batches.stream()
                                .filter(batch -> request.batches().contains(batch.header()))
                                .forEach(batch -> tell(List.of((NodeId) orderer), holder, lastUpTo(batch, batches))));
    }

    private static List<SignedHeader> lastUpTo(SignedHeader last, List<SignedHeader> batches) {
        int end = batches.indexOf(last) + 1;
        return List.copyOf(batches.subList(Math.max(0, end - SignAlone.MAX_OF_LANE), end));
    }

    private void signAloneIfAsked(int holder, SignedHeader batch) {
        cluster.holder(holder).on(SignAlone.class, (orderer, request) -> {
            if (request.batches().contains(batch.header())) {
                tell(List.of((NodeId) orderer), holder, List.of(batch));
            }
        });
    }

    private static Stream<MemberId> lyingLanes(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(MemberId::new);
    }

    private List<SignedHeader> withJunk(List<SignedHeader> batches, int junk) {
        return Stream.concat(batches.stream(), cluster.batches.several(junk, NodeId.storage(59), 16).stream())
                .toList();
    }

    private void tell(List<NodeId> whom, int holder, List<SignedHeader> batches) {
        cluster.holder(holder).sendToAll(whom, cluster.batches.acknowledged(holder, batches));
    }
}
