package granary.storage.pack;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import java.util.List;

/**
 * Consecutive blocks of one volume, lowest first, which are packed and repaired together. Stripes are cut from the volume's last
 * block down, and depend on the chain alone, so all holders have the same.
 */
record Stripe(List<Block> blocks) {

    Stripe {
        blocks = List.copyOf(blocks);
    }

    static long bytesOf(Block block) {
        return block.bytes()
                + block.batches().stream().mapToLong(BatchHeader::length).sum();
    }

    BlockHeader first() {
        return blocks.getFirst().header();
    }

    BlockHeader last() {
        return blocks.getLast().header();
    }

    /** Every batch that the blocks name, in their order, whether or not it is certified and timely. */
    List<BatchHeader> batches() {
        return blocks.stream().flatMap(block -> block.batches().stream()).toList();
    }
}
