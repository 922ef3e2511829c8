package granary.client.keys;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;

/**
 * How much of a log a cache has: its first {@code size} uses, which include all of those through the sealed block of
 * that height and time.
 */
record KeyCursor(long size, long height, long timeMillis) implements Encodable {
    static final KeyCursor START = new KeyCursor(0, -1, 0);

    static KeyCursor read(LayoutReader in) {
        return new KeyCursor(in.i64(), in.i64(), in.i64());
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(size).i64(height).i64(timeMillis);
    }
}
