package granary.runtime.link;

import granary.protocol.port.Network;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Bounds the memory that all peers' frames take together. Each peer has a {@link PeerQuota}, but the quotas of a
 * Byzantine third of every layer would together fill the heap. Refusing further frames would let those peers shut out
 * the honest ones, so the peers that hold the most lose their links.
 */
final class InboundMemoryLimit {
    /**
     * Divided among all the faulty nodes, this still leaves each more than the largest frame that an honest node sends.
     */
    private static final long MAX_BYTES = 96 << 20;

    private final Runnable reviewDue;
    private long grownBytes;
    private boolean due;

    InboundMemoryLimit(Runnable reviewDue) {
        this.reviewDue = reviewDue;
    }

    void grew(long bytes) {
        grownBytes += bytes;
        if (grownBytes >= Network.MAX_MESSAGE_BYTES) {
            grownBytes = 0;
            due = true;
            reviewDue.run();
        }
    }

    /** Returns the links to close so that the rest fit, or none if the quotas have hardly grown since the last review. */
    List<Link> review(Collection<Link> links) {
        if (!due) {
            return List.of();
        }
        due = false;
        List<PeerQuota> smallestFirst = links.stream()
                .map(Link::quota)
                .distinct()
                .sorted(Comparator.comparingLong(PeerQuota::heldBytes))
                .toList();
        long totalBytes = 0;
        for (int fitting = 0; fitting < smallestFirst.size(); fitting++) {
            totalBytes += smallestFirst.get(fitting).heldBytes();
            if (totalBytes > MAX_BYTES) {
                List<PeerQuota> greediest = smallestFirst.subList(fitting, smallestFirst.size());
                return links.stream()
                        .filter(link -> greediest.contains(link.quota()))
                        .toList();
            }
        }
        return List.of();
    }
}
