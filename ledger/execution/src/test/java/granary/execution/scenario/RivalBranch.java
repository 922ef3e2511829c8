package granary.execution.scenario;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.genesis.Layer;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.transaction.Transaction;
import granary.testbed.sim.ScriptedMachine;
import granary.testbed.sim.SimNode;
import java.util.ArrayList;
import java.util.List;

/** Blocks that forking orderers finalize beside the layer's chain, and show only to some executors. */
final class RivalBranch {
    private final ExecutionLayer layer;
    private final List<Block> blocks = new ArrayList<>();
    private BlockHeader tip;

    /** The branch parts from the chain at its tip, once every executor has that. Ordering stands still from then on. */
    RivalBranch(ExecutionLayer layer) {
        this.layer = layer;
        layer.setOrdering(false);
        layer.awaitReady();
        layer.world.runFor(1000);
        tip = layer.chain.tip();
    }

    BlockHeader tip() {
        return tip;
    }

    RivalBranch add(Transaction... transactions) {
        return addAt(layer.world.wallMillis(), transactions);
    }

    RivalBranch addAt(long timeMillis, Transaction... transactions) {
        List<SignedHeader> batches = transactions.length == 0 ? List.of() : List.of(layer.disperse(transactions));
        blocks.add(Block.after(
                tip,
                tip.view() + 1,
                Math.max(timeMillis, tip.timeMillis() + 1),
                layer.chain.certificate(batches),
                Reservations.FULL));
        tip = blocks.getLast().header();
        return this;
    }

    ChainSegment segment() {
        Vote vote = Vote.toFinalize(tip.view(), tip.digest());
        return new ChainSegment(
                blocks, List.of(), new VoteCertificate(vote, layer.world.keys().quorum(Layer.ORDERING, vote)));
    }

    /** Every orderer answers these executors' open requests with the branch. */
    void showTo(List<SimNode> executors) {
        var answer = new Blocks(segment());
        for (ScriptedMachine orderer : layer.chain.orderers()) {
            executors.forEach(executor -> orderer.send(executor.id(), answer));
        }
        layer.world.runFor(100);
    }
}
