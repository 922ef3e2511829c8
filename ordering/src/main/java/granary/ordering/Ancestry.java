package granary.ordering;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.message.OrderingMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What lies under a block. Missing data means "not yet", never "invalid". */
sealed interface Ancestry {
    /**
     * Everything down to the head is here.
     *
     * @param unfinalized the ancestors above the chain's head, oldest first
     * @param batches all that those name
     */
    record Known(BlockHeader parent, List<Block> unfinalized, Set<Hash> batches) implements Ancestry {
        static Known above(BlockHeader head, List<Block> unfinalized) {
            var batches = new HashSet<Hash>();
            unfinalized.forEach(block -> block.certificates().forEach(certificate -> batches.add(certificate.batch())));
            return new Known(
                    unfinalized.isEmpty() ? head : unfinalized.getLast().header(), unfinalized, batches);
        }
    }

    /** The request that would fetch the first thing that is missing. */
    record Missing(OrderingMessage request) implements Ancestry {}

    /** It contradicts a certificate. */
    record Impossible() implements Ancestry {}
}
