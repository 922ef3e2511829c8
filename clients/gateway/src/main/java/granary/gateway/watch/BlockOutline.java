package granary.gateway.watch;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import java.util.List;

/** A finalized block without its signatures, which are nearly all of its bytes. */
public record BlockOutline(BlockHeader header, List<BatchHeader> batches) {
    public static BlockOutline of(Block block) {
        return new BlockOutline(block.header(), block.batches());
    }
}
