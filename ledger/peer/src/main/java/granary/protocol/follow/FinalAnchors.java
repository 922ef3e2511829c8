package granary.protocol.follow;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.message.ChainMessage.HeadersRequest;
import granary.protocol.verify.Verified;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Holds a bounded number of headers that are known to be final, between the next block that a reader wants and a distant
 * finalization. Each proves the blocks below it by their hashes.
 *
 * <p>Headers are proven from the top down, but blocks are wanted from the bottom up. So the anchors are dense near the
 * wanted block, and their spacing grows with their distance from it. A reader that has used up the near ones walks down
 * again from the next. There are never more than about 5,000, however long the chain is.
 */
public final class FinalAnchors {
    /** Within this many blocks of the wanted one, the anchors are evenly spaced. */
    private static final int NEAR_BLOCKS = 65_536;

    /** Near anchors are this many blocks apart, and far ones by their distance divided by this. */
    private static final int SPACING = 16;

    private final NavigableMap<Long, BlockHeader> byHeight = new TreeMap<>();
    private final LongConsumer lowered;
    private long wantedHeight;
    private int restarts;

    public FinalAnchors() {
        this(_ -> {});
    }

    /** @param lowered is told the height of each new lowest anchor */
    FinalAnchors(LongConsumer lowered) {
        this.lowered = lowered;
    }

    /** Sets the lowest block that the reader wants, and forgets the anchors below it. */
    public void want(long height) {
        boolean movesDown = height < wantedHeight;
        wantedHeight = height;
        byHeight.headMap(height).clear();
        if (movesDown) {
            List<BlockHeader> all = List.copyOf(byHeight.descendingMap().values());
            byHeight.clear();
            all.forEach(this::lowerTo);
        }
    }

    /** Forgets every anchor but an opening block, which its handover proves. */
    public void restartFrom(BlockHeader opening) {
        byHeight.clear();
        restarts++;
        lowerTo(opening);
    }

    int restarts() {
        return restarts;
    }

    public void addFinalized(Verified<BlockHeader> header) {
        lowerTo(header.value());
    }

    public void addAncestors(Verified<List<BlockHeader>> headers) {
        headers.value().reversed().forEach(this::lowerTo);
    }

    /** Returns the lowest anchor, from which the walk goes on, unless there is none or it is the wanted block. */
    public Optional<BlockHeader> walkFrom() {
        return lowest().filter(lowest -> lowest.height() > wantedHeight);
    }

    public HeadersRequest requestBelow(BlockHeader anchor) {
        return new HeadersRequest(wantedHeight, anchor.height() - 1);
    }

    /** Returns the highest anchor at a height that the segment claims to hold. */
    public Optional<BlockHeader> within(ChainSegment segment) {
        return Optional.ofNullable(byHeight.floorEntry(segment.last().height()))
                .map(Map.Entry::getValue)
                .filter(anchor -> anchor.height() >= segment.blocks().getFirst().height());
    }

    Optional<BlockHeader> lowest() {
        return Optional.ofNullable(byHeight.firstEntry()).map(Map.Entry::getValue);
    }

    int size() {
        return byHeight.size();
    }

    /** The lowest anchor always stays, until a lower one comes. Only then is it judged by its spacing. */
    void lowerTo(BlockHeader header) {
        if (header.height() < wantedHeight || byHeight.floorKey(header.height()) != null) {
            return;
        }
        if (!byHeight.isEmpty() && !isWorthKeeping(byHeight.firstKey())) {
            byHeight.pollFirstEntry();
        }
        byHeight.put(header.height(), header);
        lowered.accept(header.height());
    }

    private boolean isWorthKeeping(long height) {
        Long above = byHeight.higherKey(height);
        long distance = height - wantedHeight;
        return above == null || above - height >= (distance < NEAR_BLOCKS ? SPACING : distance / SPACING);
    }
}
