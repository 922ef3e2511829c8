package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;

/**
 * Somebody who may read and audit the ledger, with quotas of its own, and who can sign nothing. From version 3 on, one that has a
 * member's name is that member's key for reading.
 */
public record CharteredObserver(String name, PublicKey key) implements Encodable {
    public static CharteredObserver read(LayoutReader in) {
        return new CharteredObserver(in.text(), PublicKey.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.text(name).put(key);
    }
}
