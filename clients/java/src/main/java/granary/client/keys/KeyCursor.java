package granary.client.keys;

/**
 * How much of a log a cache has: its first {@code size} uses, which include all of those through the sealed block of
 * that height and time.
 */
record KeyCursor(long size, long height, long timeMillis) {
    /** The cursor of a cache that has just been opened, and has yet to be compared with the ledger. */
    static KeyCursor unproven(long size) {
        return new KeyCursor(size, -1, 0);
    }
}
