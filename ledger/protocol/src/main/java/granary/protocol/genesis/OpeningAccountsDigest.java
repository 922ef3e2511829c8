package granary.protocol.genesis;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;

/** The commitment in genesis to the founding accounts: how many there are, and the hash of their file. */
public record OpeningAccountsDigest(int count, Hash hash) implements Encodable {
    @Override
    public void write(LayoutWriter out) {
        out.i32(count).put(hash);
    }
}
