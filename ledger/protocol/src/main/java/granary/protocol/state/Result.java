package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.transaction.TransactionKey;

/**
 * The outcome of one transaction, as a leaf of its block's results tree. A body has at most one result, ever. A
 * repeated copy, or one ordered outside its window, has none.
 */
public record Result(TransactionKey key, Outcome outcome) implements Encodable {
    public static final int BYTES = 8 + 16 + Hash.BYTES + 1;

    public static Result read(LayoutReader in) {
        return new Result(TransactionKey.read(in), Outcome.ofCode(in.u8()));
    }

    public Hash leaf() {
        return HashDomain.LEAF.hash(this);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key).u8(outcome.code());
    }
}
