package granary.ordering.chain;

import granary.protocol.crypto.Hash;
import java.util.List;

/**
 * The blocks that one orderer's disk holds.
 *
 * @param notarizedView the highest view of which it knows a notarized block
 * @param finalizedView the highest view of which it knows a final block
 * @param heldView the highest view whose notarized block it holds with all its ancestors. If its chain has a gap, this
 *     is negative, and it names no block
 * @param unbroken whether that is the notarized view, and it holds a nullification of every later view that it knows
 * @param finalHeight the height of its highest final block
 * @param above the digests of the blocks from there up to that of the held view
 */
public record HeldChain(
        long notarizedView, long finalizedView, long heldView, boolean unbroken, long finalHeight, List<Hash> above) {
    public HeldChain {
        above = List.copyOf(above);
    }

    /** The block must be final. Only one block of each height is, so up to the final height its digest need not be compared. */
    public boolean includesFinal(long height, Hash digest) {
        return height <= finalHeight
                || (height - finalHeight <= above.size()
                        && above.get((int) (height - finalHeight - 1)).equals(digest));
    }
}
