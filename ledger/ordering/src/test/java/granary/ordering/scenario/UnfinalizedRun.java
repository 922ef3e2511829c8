package granary.ordering.scenario;

import granary.ordering.OrderingNode;
import granary.ordering.chain.CertificateStore;
import granary.ordering.chain.OrderingTable;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.port.Writes;
import granary.testbed.sim.SimNode;
import granary.testbed.sim.SimWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** The orderers, stopped, on the disks that a run of notarized blocks without a finalization leaves. */
record UnfinalizedRun(List<SimNode> orderers, BlockHeader last) {
    /** Every block has these contents. A view takes a tick. */
    static UnfinalizedRun of(SimWorld world, int blocks, AvailabilityCertificate contents) {
        return of(world, blocks, _ -> contents);
    }

    static UnfinalizedRun of(SimWorld world, int blocks, IntFunction<AvailabilityCertificate> contentsInView) {
        var writes = new Writes();
        var votes = new ArrayList<Vote>();
        BlockHeader last = BlockHeader.first(world.genesis());
        for (int view = 1; view <= blocks; view++) {
            Block block =
                    Block.after(last, view, last.timeMillis() + 100, contentsInView.apply(view), Reservations.FULL);
            var notarization = new VoteCertificate(
                    Stage.notarize(block), world.keys().quorum(Layer.ORDERING, Stage.notarize(block)));
            writes.put(OrderingTable.PENDING_BLOCKS.key(view, block.digest()), block.encode());
            writes.put(CertificateStore.key(notarization), notarization.encode());
            votes.add(Stage.notarize(block));
            last = block.header();
        }
        world.runFor(100L * blocks);
        List<SimNode> orderers = world.genesis().ordering().nodes().stream()
                .map(id -> world.create(id, OrderingNode::new))
                .toList();
        for (SimNode node : orderers) {
            var own = new Writes();
            votes.forEach(vote -> own.put(
                    OrderingTable.VOTES.key(vote.view(), vote),
                    node.identity().signed(vote).encode()));
            node.disk().tamper(writes);
            node.disk().tamper(own);
        }
        return new UnfinalizedRun(orderers, last);
    }
}
