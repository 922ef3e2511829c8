package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.chain.OrderingTable;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.AvailabilityCertificate.Group;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Signed;
import granary.protocol.message.OrderingMessage.Cast;
import granary.protocol.message.OrderingMessage.StartAnswer;
import granary.protocol.port.Writes;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimMessage;
import granary.testbed.sim.SimNetwork;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a finalization prunes. Simulated nodes share the messages that they get, so only a start shows what one holds. */
class MemoryWithoutFinalityTest {
    private static final int VIEWS = 300;

    private final SimWorld world = new SimWorld(1, NetworkSize.SMALL);

    /** Each view has left a notarized block and a rejected one, which would take about 130 MiB together. */
    @Test
    void largestBlocksStayOnDiskAndStillBecomeFinal() {
        var run = UnfinalizedRun.of(world, VIEWS, costliestToDecode());
        SimNode node = run.orderers().getFirst();
        node.disk().tamper(rejectedProposals());

        assertThat(mebibytesToStart(node)).isLessThan(48);

        run.orderers().subList(1, 4).forEach(SimNode::start);
        world.allowWaitsOf(30_000);
        world.pollUntil(
                () -> "the run to be final",
                () -> run.orderers().stream().allMatch(orderer -> orderer.isReady() && orderer.height() > VIEWS));
        ChainReader.awaitProofOf(run.last(), world, List.of(node));
    }

    @Test
    void memoryDoesNotGrowWithTheNumberOfViews() {
        var run = UnfinalizedRun.of(world, 36_000, AvailabilityCertificate.EMPTY);

        assertThat(mebibytesToStart(run.orderers().getFirst()))
                .as("MiB held after an hour")
                .isLessThan(8);
    }

    /** The latecomer's vote is needed, so it must fetch the run by digest, from peers that have most of it on disk alone. */
    @Test
    void ordererThatMissedALongRunFetchesItAndTheRunIsThenPruned() {
        var cluster = new Cluster(world);
        SimNetwork.Rule loss = world.links().drop(envelope -> isVote(envelope, Choice.FINALIZE));
        cluster.orderer(0).crash();
        SignedHeader early = cluster.offer();
        long view = cluster.view();
        world.runUntil(() -> cluster.view() > view + VIEWS, 60_000);
        cluster.orderer(1).restart();
        cluster.orderer(0).start();
        world.runFor(100);
        cluster.orderer(3).crash();

        loss.lift();

        world.runUntil(() -> cluster.isOrdered(early), 30_000);
        cluster.orderer(3).start();
        cluster.awaitReady(cluster.orderers());
        world.runFor(3000);
        cluster.assertHoldsWholeChain(cluster.orderer(0));
        for (OrderingTable table : List.of(
                OrderingTable.VOTES,
                OrderingTable.CERTIFICATES,
                OrderingTable.PENDING_BLOCKS,
                OrderingTable.PENDING_VIEWS)) {
            assertThat(cluster.orderers())
                    .as("%s", table)
                    .allMatch(node -> node.disk()
                                    .inspect()
                                    .scan(table.key(), table.key(Long.MAX_VALUE), 100)
                                    .size()
                            < 10);
        }
    }

    /** A vote that the orderer did not find would prove that its disk is old, and fence it. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void voteThatIsOnDiskAloneIsStillKnown(boolean wasCast) {
        var run = UnfinalizedRun.of(world, 2 * VIEWS, AvailabilityCertificate.EMPTY);
        SimNode node = run.orderers().getFirst();
        Block first = Block.after(
                BlockHeader.first(world.genesis()),
                1,
                BlockHeader.first(world.genesis()).timeMillis() + 100,
                AvailabilityCertificate.EMPTY,
                Reservations.FULL);
        Signed<Vote> shown = node.identity().signed(wasCast ? Stage.notarize(first) : Vote.toNullify(1));
        world.links().drop(envelope -> {
            if (envelope.to() == node && envelope.message() instanceof StartAnswer answer) {
                var reminder = new StartAnswer(answer.nonce(), answer.intact(), answer.certificates(), List.of(shown));
                world.links().inject(new SimMessage(envelope.from(), node, reminder));
                return true;
            }
            return false;
        });

        run.orderers().forEach(SimNode::start);
        world.runFor(1000);

        assertThat(node.monitor().metric("disk_losses")).isEqualTo(wasCast ? 0 : 1);
    }

    private static boolean isVote(SimMessage envelope, Choice choice) {
        return envelope.message() instanceof Cast(var vote) && vote.statement().choice() == choice;
    }

    private Writes rejectedProposals() {
        var writes = new Writes();
        BlockHeader first = BlockHeader.first(world.genesis());
        for (int view = 1; view <= VIEWS; view++) {
            Block block = Block.after(first, view, 0, costliestToDecode(), Reservations.FULL);
            writes.put(OrderingTable.PENDING_BLOCKS.key(view, block.digest()), block.encode());
        }
        return writes;
    }

    private AvailabilityCertificate costliestToDecode() {
        List<Hash> others = Collections.nCopies(129, Hash.ZERO);
        CommitteeSignatures one = world.keys().signedBy(Layer.STORAGE, 1, Acknowledgement.held(List.of(Hash.ZERO)));
        var group = new Group(Collections.nCopies(Acknowledgement.MAX_BATCHES, 128), one);
        int room = AvailabilityCertificate.maxBytes(world.genesis().storage())
                - new AvailabilityCertificate(List.of(), others, List.of()).bytes();
        return new AvailabilityCertificate(List.of(), others, Collections.nCopies(room / group.encode().length, group));
    }

    private long mebibytesToStart(SimNode node) {
        long beforeBytes = liveHeapBytes();
        node.start();
        world.runFor(100);
        return (liveHeapBytes() - beforeBytes) >> 20;
    }

    private static long liveHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }
}
