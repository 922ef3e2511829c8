package granary.protocol.follow.serve;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.message.ChainMessage.Headers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Reads final blocks by height, and cuts chain segments from them. Not every block has a finalization of its own. */
public interface FinalBlocks {
    /** A segment of the chain takes no further block once it is this large. */
    int MAX_SEGMENT_BYTES = 1 << 20;

    /**
     * The most headers that a segment carries from its last block to a finalization. Beyond that, its receiver fetches
     * them in pages. A longer bridge would have to be read and sent again with every segment below it, so the segment
     * is detached.
     */
    int MAX_BRIDGE_HEADERS = 1024;

    /** Headers are stored only inside their blocks, so a page ends once this much has been read for it. */
    int MAX_PAGE_READ_BYTES = 4 << 20;

    @Nullable
    Block block(long height);

    @Nullable
    VoteCertificate finalization(long height);

    /** Returns the lowest height, from this one up, whose block has a finalization of its own. */
    OptionalLong finalizedHeightFrom(long height);

    /**
     * Returns as many blocks as fit in a segment, from this height up. The segment ends on a block with its own
     * finalization, if any of them has one.
     */
    default Optional<ChainSegment> segmentFrom(long height) {
        List<Block> blocks = run(height, 1, Long.MAX_VALUE, MAX_SEGMENT_BYTES);
        for (int count = blocks.size(); count > 0; count--) {
            VoteCertificate finalization = finalization(height + count - 1);
            if (finalization != null) {
                return Optional.of(new ChainSegment(blocks.subList(0, count), List.of(), finalization));
            }
        }
        return proven(blocks);
    }

    /** Returns as many blocks as fit in a segment, from {@code throughHeight} down. */
    default Optional<ChainSegment> segmentThrough(long fromHeight, long throughHeight) {
        return proven(run(throughHeight, -1, throughHeight - fromHeight + 1, MAX_SEGMENT_BYTES)
                .reversed());
    }

    /** Returns as many headers as fit in a page, from {@code throughHeight} down, and lists them lowest first. */
    default List<BlockHeader> headersThrough(long fromHeight, long throughHeight) {
        long count = Math.min(Headers.MAX_HEADERS, throughHeight - fromHeight + 1);
        return run(throughHeight, -1, count, MAX_PAGE_READ_BYTES).reversed().stream()
                .map(Block::header)
                .toList();
    }

    private List<Block> run(long firstHeight, int step, long maxCount, int maxBytes) {
        var blocks = new ArrayList<Block>();
        int bytes = 0;
        while (bytes < maxBytes && blocks.size() < maxCount) {
            Block block = block(firstHeight + (long) step * blocks.size());
            if (block == null) {
                break;
            }
            blocks.add(block);
            bytes += block.bytes();
        }
        return blocks;
    }

    /**
     * Adds the nearest finalization at or above the last of the blocks, however far away it is. The head has one, so
     * every block that is here can be served.
     */
    private Optional<ChainSegment> proven(List<Block> blocks) {
        if (blocks.isEmpty()) {
            return Optional.empty();
        }
        long lastHeight = blocks.getLast().height();
        long finalizedHeight = finalizedHeightFrom(lastHeight).orElse(lastHeight);
        VoteCertificate finalization = finalization(finalizedHeight);
        Block finalized = block(finalizedHeight);
        return finalization == null || finalized == null
                ? Optional.empty()
                : Optional.of(new ChainSegment(blocks, bridge(lastHeight, finalized.header()), finalization));
    }

    /** Returns the finalized header alone if the bridge would be too long, or would cross a gap. */
    private List<BlockHeader> bridge(long lastHeight, BlockHeader finalized) {
        long length = finalized.height() - lastHeight;
        List<BlockHeader> headers =
                length <= MAX_BRIDGE_HEADERS ? headersThrough(lastHeight + 1, finalized.height()) : List.of();
        return headers.size() == length ? headers : List.of(finalized);
    }
}
