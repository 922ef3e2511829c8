package granary.client;

/** The highest height that this client has seen saved or read. No read is answered from below it. */
final class Floor {
    private long height;

    long height() {
        return height;
    }

    void raise(long seenHeight) {
        height = Math.max(height, seenHeight);
    }
}
