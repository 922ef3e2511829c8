package granary.ordering.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import granary.ordering.chain.OrderingTable;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.AvailabilityCertificate.Group;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Writes;
import granary.testbed.sim.NetworkSize;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import granary.testkit.KnownBug;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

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
    @KnownBug(value = "B80", failsWith = "MiB held after an hour")
    void memoryDoesNotGrowWithTheNumberOfViews() {
        var run = UnfinalizedRun.of(world, 36_000, AvailabilityCertificate.EMPTY);

        assertThat(mebibytesToStart(run.orderers().getFirst()))
                .as("MiB held after an hour")
                .isLessThan(8);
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
