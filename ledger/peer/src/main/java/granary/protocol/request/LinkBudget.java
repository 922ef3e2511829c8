package granary.protocol.request;

/**
 * Bounds the bytes of catching up that may be on their way to a node. The answers of all its peers wait in one queue at
 * its own link, with its live traffic, and no sender can see that queue. So the budget grows only while answers come
 * about as quickly as they ever have, and shrinks as soon as they queue, as LEDBAT's window does.
 */
final class LinkBudget {
    /** The bytes of catching up that may always be on their way to a node. They take a link of 100 Mbit/s 84 ms. */
    static final long LEAST_BYTES = 1 << 20;
    /** The budget shrinks while the median peer's answers take this much longer than its quickest. */
    static final long MOST_QUEUED_MILLIS = 50;

    private long limitBytes = LEAST_BYTES;
    private long takenBytes;
    private boolean hasQueued;

    /** The last request may overdraw the budget, so one of any size gets through. */
    boolean hasRoom() {
        return takenBytes < limitBytes;
    }

    void take(long bytes) {
        takenBytes += bytes;
    }

    void giveBack(long bytes) {
        takenBytes -= bytes;
    }

    /**
     * So many of the bytes that were taken have come. One budget's worth of them halves it, or adds a quarter. Until answers
     * first begin to queue, they double it. The median is slow to show a new queue, so an answer that has itself queued adds nothing.
     */
    void onDelivered(long bytes, long ownQueuedMillis, long medianQueuedMillis) {
        hasQueued |= medianQueuedMillis > MOST_QUEUED_MILLIS / 2;
        if (medianQueuedMillis > MOST_QUEUED_MILLIS) {
            limitBytes = Math.max(LEAST_BYTES, limitBytes - bytes / 2);
        } else if (!hasRoom() && ownQueuedMillis <= MOST_QUEUED_MILLIS) {
            limitBytes += (hasQueued || ownQueuedMillis > MOST_QUEUED_MILLIS / 4) ? bytes / 4 : bytes;
        }
    }
}
