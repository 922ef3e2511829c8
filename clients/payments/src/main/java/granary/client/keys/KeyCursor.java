package granary.client.keys;

import granary.client.SeenHeight;

/** A sealed block through which a cache has every use of its log. */
record KeyCursor(long epoch, long height, long timeMillis) {
    /** The cursor of a cache that has just been opened, and has yet to be compared with the ledger. */
    static final KeyCursor UNPROVEN = new KeyCursor(-1, -1, 0);

    SeenHeight seen() {
        return new SeenHeight(epoch, height);
    }
}
