package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;

/** Somebody whom a charter lets read and audit the ledger, and who can sign nothing. */
public record CharteredObserver(String name, PublicKey key) implements Encodable {
    public static CharteredObserver read(LayoutReader in) {
        return new CharteredObserver(in.text(), PublicKey.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.text(name).put(key);
    }
}
