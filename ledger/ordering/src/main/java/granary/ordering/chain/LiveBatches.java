package granary.ordering.chain;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.crypto.Hash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;

/** The ordered batches that have not expired. The others cannot be ordered again in any case. */
final class LiveBatches {
    private final Set<Hash> ids = new HashSet<>();
    private final Queue<BatchHeader> byExpiry =
            new PriorityQueue<>(Comparator.comparingLong(BatchHeader::expiryMillis));
    private final List<BatchHeader> added = new ArrayList<>();

    boolean contains(Hash batch) {
        return ids.contains(batch);
    }

    void add(Block block, long headMillis) {
        for (BatchHeader batch : block.batches()) {
            if (batch.expiryMillis() > headMillis && ids.add(batch.id())) {
                byExpiry.add(batch);
                added.add(batch);
            }
        }
    }

    void expire(long headMillis) {
        while (!byExpiry.isEmpty() && byExpiry.element().expiryMillis() <= headMillis) {
            ids.remove(byExpiry.remove().id());
        }
    }

    /** Returns those that have been added since the last call. */
    List<BatchHeader> takeAdded() {
        List<BatchHeader> taken = List.copyOf(added);
        added.clear();
        return taken;
    }
}
