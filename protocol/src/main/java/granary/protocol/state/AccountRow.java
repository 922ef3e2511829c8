package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;

/**
 * One leaf of the accounts tree: a founding account, for as long as it has one key, is open and has no holds.
 *
 * @param entries the hash of its latest {@link Entry}; zero before the first
 */
public record AccountRow(long number, int member, PublicKey key, long balance, Hash entries) implements Encodable {
    public static final int BYTES = 8 + 2 + PublicKey.BYTES + 8 + Hash.BYTES;

    /** In place of the balance, once the account has moved to the register. The row never changes again. */
    public static final long MOVED = -1;

    public static AccountRow read(Reader in) {
        return new AccountRow(in.i64(), in.u16(), PublicKey.read(in), in.i64(), Hash.read(in));
    }

    public boolean hasMoved() {
        return balance == MOVED;
    }

    public Hash leaf() {
        return Domain.LEAF.hash(this);
    }

    @Override
    public void write(Writer out) {
        out.i64(number).u16(member).put(key).i64(balance).put(entries);
    }
}
