package granary.runtime.link;

import granary.protocol.port.Network;
import java.util.function.LongConsumer;

/**
 * The connections, memory and event loop time used by one node, or by all the clients of one member, and their limits.
 */
final class PeerQuota {
    static final int MAX_CONNECTIONS = 64;
    private static final long MAX_BYTES = 4L * Network.MAX_MESSAGE_BYTES;

    private final LongConsumer grew;
    private int connections;
    private long heldBytes;
    private long usedNanos;

    PeerQuota(LongConsumer grew) {
        this.grew = grew;
    }

    long heldBytes() {
        return heldBytes;
    }

    boolean hasRoomForConnection() {
        return connections < MAX_CONNECTIONS;
    }

    void connected() {
        connections++;
    }

    void disconnected() {
        connections--;
    }

    /** Reserves memory for bytes that are not yet delivered or written, unless that would exceed the quota. */
    boolean tryHold(long bytes) {
        if (heldBytes + bytes > MAX_BYTES) {
            return false;
        }
        heldBytes += bytes;
        grew.accept(bytes);
        return true;
    }

    void release(long bytes) {
        heldBytes -= bytes;
    }

    boolean isMostlyFree() {
        return heldBytes < MAX_BYTES / 2;
    }

    /** The time on the thread by which {@link LinkScheduler} ranks this owner. */
    long usedNanos() {
        return usedNanos;
    }

    void used(long nanos) {
        usedNanos += nanos;
    }

    void raiseUsedTo(long nanos) {
        usedNanos = Math.max(usedNanos, nanos);
    }
}
