package granary.testbed.byzantine.support;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.LeaderOrder;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.Message;
import granary.protocol.message.OrderingMessage.BlockBody;
import granary.protocol.message.OrderingMessage.History;
import granary.protocol.message.OrderingMessage.Proposed;
import java.util.HashMap;
import org.jspecify.annotations.Nullable;

/** The order of leaders as a liar works it out from the blocks that pass it. It takes the newest one's ancestors to be final. */
public final class SeenLeaders {
    private final BoundedCache<Hash, BlockHeader> seen = new BoundedCache<>(1024);
    private @Nullable BlockHeader newest;
    private @Nullable LeaderOrder order;

    public void note(Message message) {
        switch (message) {
            case Proposed proposal -> note(proposal.block());
            case BlockBody(Block block) -> note(block);
            case History(var segment) -> segment.blocks().forEach(this::note);
            default -> {}
        }
    }

    public NodeId leaderOf(Epoch epoch, long view) {
        if (order == null) {
            order = new LeaderOrder(epoch);
            var byHeight = new HashMap<Long, BlockHeader>();
            BlockHeader header = newest;
            for (int left = LeaderOrder.blocksBehindALeader(epoch); header != null && left > 0; left--) {
                byHeight.put(header.height(), header);
                header = seen.get(header.parent());
            }
            if (newest != null) {
                order.follow(newest, newest.view() - epoch.ordering().size(), byHeight::get);
            }
        }
        return order.leaderOf(view);
    }

    private void note(Block block) {
        seen.put(block.digest(), block.header());
        if (!block.header().isOpening() && (newest == null || block.header().view() > newest.view())) {
            newest = block.header();
        }
        order = null;
    }
}
