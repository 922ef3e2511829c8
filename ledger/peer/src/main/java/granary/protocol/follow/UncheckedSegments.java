package granary.protocol.follow;

import granary.protocol.chain.Block;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.NodeId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The orderers' answers that wait for a {@link ChainFollower} to check them, oldest first. A frame of junk can decode to
 * seven times its size, so only one large answer may wait. Each orderer may have a small one waiting, which keeps
 * Byzantine orderers from crowding out the newest blocks.
 */
final class UncheckedSegments {
    /**
     * A segment is small if it takes at most this much memory once it is decoded. Only one larger one may wait for its
     * check.
     */
    private static final int SMALL_BYTES = 512 << 10;

    /** A byte of a block takes at most this many once it is decoded. */
    private static final int DECODED_BYTES_PER_BYTE = 7;

    /** A header of the bridge, or a signature of the finalization, takes at most this much once it is decoded. */
    private static final int ITEM_BYTES = 256;

    private final SequencedMap<NodeId, ChainSegment> waiting = new LinkedHashMap<>();

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Drops a large segment if another is waiting. The follower asks again as soon as it has rejected junk. */
    void offer(NodeId orderer, ChainSegment segment) {
        if (isSmall(segment) || waiting.values().stream().allMatch(UncheckedSegments::isSmall)) {
            waiting.put(orderer, segment);
        }
    }

    /** There must be an answer. */
    Map.Entry<NodeId, ChainSegment> remove() {
        return waiting.pollFirstEntry();
    }

    void clear() {
        waiting.clear();
    }

    void keepOnlyOldest() {
        while (waiting.size() > 1) {
            waiting.pollLastEntry();
        }
    }

    private static boolean isSmall(ChainSegment segment) {
        long blockBytes = segment.blocks().stream().mapToLong(Block::bytes).sum();
        long items = (long) segment.bridge().size()
                + segment.finalization().voters().entries().size();
        return blockBytes * DECODED_BYTES_PER_BYTE + items * ITEM_BYTES <= SMALL_BYTES;
    }
}
