package granary.protocol.register;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;

/**
 * A leaf of the register's Merkle tree: a record, and the next higher key in the register. The highest key's leaf names
 * the lowest. One leaf therefore shows what is stored under a key, or that nothing is.
 */
public record RegisterLeaf(RecordKey next, RegisterRecord record) implements Encodable {
    public static RegisterLeaf read(LayoutReader in) {
        return new RegisterLeaf(RecordKey.read(in), RegisterRecord.read(in));
    }

    /** Whether the key is this leaf's own, or lies in the gap after it. Every key is covered by exactly one leaf. */
    public boolean covers(RecordKey key) {
        RecordKey own = record.key();
        boolean notBelow = own.compareTo(key) <= 0;
        boolean beforeNext = key.compareTo(next) < 0;
        return own.compareTo(next) < 0 ? notBelow && beforeNext : notBelow || beforeNext;
    }

    public Hash hash() {
        return HashDomain.LEAF.hash(this);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(next).put(record);
    }
}
