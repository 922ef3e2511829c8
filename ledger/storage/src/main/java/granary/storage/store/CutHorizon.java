package granary.storage.store;

import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.Timing;

/**
 * The latest cut time that a storage node accepts, having followed the chain to some block. With the batch lifetime, it
 * bounds without a clock how long an unordered piece stays, and how long an acknowledgement from before a disk loss can
 * still be ordered. It depends on the chain alone and falls only at a recovery, which voids all promises, so a node that follows the chain again finds a bound on
 * all that it may have signed.
 *
 * <p>It is normally a few seconds after the block. But on a slow network a block is several message delays old when a
 * holder hears of it, and a batch dated by it would expire before it could be ordered. So two slow blocks in a row put the
 * horizon a whole batch lifetime ahead. One is not enough, since any outage causes that.
 *
 * @param afterSlowBlock whether the last block followed was slow
 * @param slowMillis the horizon that the last two slow blocks in a row have set
 */
public record CutHorizon(boolean afterSlowBlock, long slowMillis) implements Encodable {
    /**
     * How far a batch's cut time may be ahead of the chain that the node has followed. With the batch lifetime, it is
     * how long a node waits to be ready after a start. After two blocks in a row that each took over 3 s, the lead is a
     * batch lifetime.
     */
    public static final long LEAD_MILLIS = 5000;

    static final CutHorizon FIRST = new CutHorizon(false, Long.MIN_VALUE);

    /** Whatever a node signs, having followed the chain to some block, expires at most this long after that block. */
    public static long longestPromiseMillis(Timing timing) {
        return Math.max(LEAD_MILLIS, timing.batchLifetimeMillis()) + timing.batchLifetimeMillis();
    }

    static CutHorizon read(LayoutReader in) {
        return new CutHorizon(in.flag(), in.i64());
    }

    CutHorizon after(BlockHeader parent, BlockHeader block, Timing timing) {
        boolean slow = block.timeMillis() - parent.timeMillis() > Timing.SLOW_BLOCK_MILLIS;
        return new CutHorizon(
                slow, slow && afterSlowBlock ? block.timeMillis() + timing.batchLifetimeMillis() : slowMillis);
    }

    long millisAt(BlockHeader followed) {
        return Math.max(followed.timeMillis() + LEAD_MILLIS, slowMillis);
    }

    @Override
    public void write(LayoutWriter out) {
        out.flag(afterSlowBlock).i64(slowMillis);
    }
}
