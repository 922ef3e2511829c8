package granary.protocol.state;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import granary.protocol.transaction.TransactionKey;

/** A body has at most one result, ever. A repeated copy, or one ordered outside its window, has none. */
public record Result(TransactionKey key, Outcome outcome) implements Encodable {
    public static final int BYTES = 8 + 16 + Hash.BYTES + 1;

    public static Result read(Reader in) {
        return new Result(TransactionKey.read(in), Outcome.ofCode(in.u8()));
    }

    public Hash leaf() {
        return Domain.LEAF.hash(this);
    }

    @Override
    public void write(Writer out) {
        out.put(key).u8(outcome.code());
    }
}
