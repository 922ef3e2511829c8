package granary.protocol.charter;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Signable;

/**
 * A node's signed word that it can take its seat under a charter. It counts only for an opening block of the minute that it
 * names, so no leader can save signatures up and enact a charter whose newcomers have since been taken down.
 */
public record Ready(Hash charter, long minute) implements Signable {
    private static final long MINUTE_MILLIS = 60_000;

    public static Ready at(Hash charter, long chainMillis) {
        return new Ready(charter, Math.floorDiv(chainMillis, MINUTE_MILLIS));
    }

    public static Ready read(LayoutReader in) {
        return new Ready(Hash.read(in), in.i64());
    }

    @Override
    public Kind statementKind() {
        return Kind.READY;
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(charter).i64(minute);
    }
}
