package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.PublicKey;

/**
 * One node's entry in a committee: its owner, its public key and its address. The address is not hashed: a node may
 * move, since only its key is trusted.
 */
public record Seat(int member, PublicKey key, String host, int port) implements Encodable {
    @Override
    public void write(LayoutWriter out) {
        out.u16(member).put(key);
    }
}
