package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;

/**
 * A member of the consortium, such as a cooperative, a bank or the exchange. Its clients authenticate with
 * {@code clientKey} when they connect.
 */
public record Member(String name, PublicKey clientKey) implements Encodable {
    @Override
    public void write(LayoutWriter out) {
        out.text(name).put(clientKey);
    }
}
