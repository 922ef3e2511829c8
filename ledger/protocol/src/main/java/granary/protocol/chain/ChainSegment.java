package granary.protocol.chain;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import java.util.List;

/**
 * Consecutive blocks with a proof of finality: the finalization of the last one, or of a descendant that the headers in
 * {@code bridge} lead to.
 *
 * <p>Nothing bounds the distance between finalizations, so a bridge may not fit. The segment is then <b>detached</b>: its
 * bridge is the finalized header alone, and its receiver must follow the parent hashes down from there by itself.
 */
public record ChainSegment(List<Block> blocks, List<BlockHeader> bridge, VoteCertificate finalization)
        implements Encodable {
    public ChainSegment {
        blocks = List.copyOf(blocks);
        bridge = List.copyOf(bridge);
        MalformedException.require(!blocks.isEmpty(), "a segment has no blocks");
    }

    public static ChainSegment read(LayoutReader in) {
        return new ChainSegment(
                in.each(in.u16(), Block::read), in.each(in.u16(), BlockHeader::read), VoteCertificate.read(in));
    }

    public BlockHeader last() {
        return blocks.getLast().header();
    }

    /** The header that the finalization claims to name. */
    public BlockHeader finalized() {
        return bridge.isEmpty() ? last() : bridge.getLast();
    }

    public boolean isDetached() {
        return bridge.size() == 1 && finalized().height() > last().height() + 1;
    }

    /** Returns a detached segment without the blocks that it has above this height. The first block always stays. */
    public ChainSegment detachedThrough(long height) {
        int count = Math.clamp(height - blocks.getFirst().height() + 1, 1, blocks.size());
        return new ChainSegment(blocks.subList(0, count), List.of(finalized()), finalization);
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(blocks.size()).each(blocks).u16(bridge.size()).each(bridge).put(finalization);
    }
}
