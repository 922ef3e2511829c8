package granary.protocol.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Epoch;

/**
 * A block's position in the chain, its time, and the hash of its contents. Views may be skipped, but heights never are.
 * Time rises strictly with height, and is the ledger's only clock.
 */
public record BlockHeader(long view, long height, long parentView, Hash parent, long timeMillis, Hash payload)
        implements Encodable {
    /** Block 0, which is final by definition. Its parent is the network's hash, so no two networks share a block. */
    public static BlockHeader first(Epoch epoch) {
        return new BlockHeader(0, 0, 0, epoch.network(), epoch.createdMillis(), Hash.ZERO);
    }

    public static BlockHeader read(LayoutReader in) {
        return new BlockHeader(number(in), number(in), number(in), Hash.read(in), number(in), Hash.read(in));
    }

    /** Heights and times have the range of views, so that arithmetic on them cannot overflow either. */
    private static long number(LayoutReader in) {
        long number = in.i64();
        MalformedException.require(number >= 0 && number < Vote.MAX_VIEW, "no block has such a view, height or time");
        return number;
    }

    public Hash digest() {
        return HashDomain.BLOCK_HEADER.hash(this);
    }

    /** The number of the block's epoch. An opening block belongs to the epoch that it opens. */
    public long epoch() {
        return Epoch.numberOfView(view);
    }

    /** Whether the block holds a charter, and begins an epoch after the first. */
    public boolean isOpening() {
        return view > 0 && view == Epoch.openingViewOf(epoch());
    }

    /** The number of the epoch whose orderers vote on the block, which is also its parent's. */
    public long votingEpoch() {
        return isOpening() ? epoch() - 1 : epoch();
    }

    public boolean follows(BlockHeader previous) {
        return height == previous.height + 1
                && parentView == previous.view
                && view > previous.view
                && votingEpoch() == previous.epoch()
                && timeMillis > previous.timeMillis
                && parent.equals(previous.digest());
    }

    /** Whether the two headers alone show that no chain holds both. */
    public boolean excludes(BlockHeader other) {
        if (height > other.height) {
            return other.excludes(this);
        }
        return height == other.height ? !equals(other) : other.height - 1 == height && !other.parent.equals(digest());
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(view).i64(height).i64(parentView).put(parent).i64(timeMillis).put(payload);
    }
}
