package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;

/** All that is needed to ask what became of a transaction. */
public record TransactionKey(long origin, TransactionId id, Hash bodyHash) implements Encodable {
    public static TransactionKey read(Reader in) {
        return new TransactionKey(in.i64(), TransactionId.read(in), Hash.read(in));
    }

    public boolean sharesIdWith(TransactionKey other) {
        return origin == other.origin && id.equals(other.id);
    }

    @Override
    public void write(Writer out) {
        out.i64(origin).put(id).put(bodyHash);
    }
}
