package granary.client.peer;

/**
 * The highest block height that this client has seen saved or read, which makes its reads monotonic. No read is
 * answered from below it.
 */
public final class Floor {
    private long height;

    public long height() {
        return height;
    }

    public void raise(long seenHeight) {
        height = Math.max(height, seenHeight);
    }
}
