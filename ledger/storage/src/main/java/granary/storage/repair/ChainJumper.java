package granary.storage.repair;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.follow.BlockDescent;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Volumes;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.state.Attestation;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds the block to which a node that is far behind may jump, so that reaching the tip takes the same time at any age of the
 * ledger. That is the last block of a volume, under a seal, and a batch lifetime before it. So no batch that can still be ordered
 * was ordered in what the node skips.
 */
final class ChainJumper {
    /** @param nextMillis the time of the block after the target */
    record Jump(BlockHeader target, long nextMillis) {}

    private final Volumes volumes;
    private final long lifetimeMillis;
    private final BlockDescent blocks;
    private final Supplier<BlockHeader> followed;
    private final Consumer<Jump> found;
    private boolean descending;

    ChainJumper(NodeIdentity identity, Host host, Supplier<BlockHeader> followed, Consumer<Jump> found) {
        this.followed = followed;
        this.found = found;
        volumes = identity.genesis().volumes();
        lifetimeMillis = identity.epoch().timing().batchLifetimeMillis();
        blocks = new BlockDescent(identity, host);
    }

    /** A seal of the ended epoch no longer counts. */
    void enter(Epoch next) {
        descending = false;
        blocks.cancel();
        blocks.enter(next);
    }

    void connected(NodeId node) {
        blocks.connected(node);
    }

    void receive(NodeId sender, ChainMessage.Ancestors answer) {
        blocks.receive(sender, answer);
    }

    void receive(Peer sender, StorageMessage.ShardPart part) {
        blocks.receive(sender, part);
    }

    boolean wantsSeal(BlockHeader tip) {
        return isWorthLooking(tip.height(), tip.timeMillis());
    }

    void onSealed(Attestation sealed) {
        if (isWorthLooking(sealed.height(), sealed.timeMillis())) {
            descend(new BlockDescent.Anchor(sealed.height(), sealed.block()), Long.MAX_VALUE, Long.MIN_VALUE);
        }
    }

    private boolean isWorthLooking(long height, long timeMillis) {
        return !descending
                && height > lowestTarget()
                && timeMillis - lifetimeMillis > followed.get().timeMillis();
    }

    private long lowestTarget() {
        return volumes.lastHeight(volumes.of(followed.get().height() + 1));
    }

    /** Every time is taken from the blocks, since in the first epoch only the executors vouch for a seal's. */
    private void descend(BlockDescent.Anchor anchor, long aboveMillis, long newestMillis) {
        descending = true;
        blocks.fetch(anchor, lowestTarget(), run -> {
            descending = false;
            long sealedMillis = Math.max(newestMillis, run.getLast().header().timeMillis());
            long nextMillis = aboveMillis;
            for (Block block : run.reversed()) {
                if (block.height() >= lowestTarget()
                        && block.height() == volumes.lastHeight(volumes.of(block.height()))
                        && nextMillis <= sealedMillis - lifetimeMillis) {
                    found.accept(new Jump(block.header(), nextMillis));
                    return;
                }
                nextMillis = block.header().timeMillis();
            }
            if (run.getFirst().height() > lowestTarget()) {
                descend(BlockDescent.Anchor.parentOf(run.getFirst().header()), nextMillis, sealedMillis);
            }
        });
    }
}
