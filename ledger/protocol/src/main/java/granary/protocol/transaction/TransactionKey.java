package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import java.util.Comparator;

/** Identifies one transaction by its origin, id and body hash, which is all that a query for its outcome needs. */
public record TransactionKey(long origin, TransactionId id, Hash bodyHash)
        implements Encodable, Comparable<TransactionKey> {
    /**
     * The id comes first, so keys sort by the time at which they close. Unlike a hash map, a map in this order cannot
     * be slowed by crafted keys.
     */
    public static final Comparator<TransactionKey> BY_CLOSING = (left, right) -> {
        int order = left.id().compareTo(right.id());
        order = order != 0 ? order : Long.compare(left.origin(), right.origin());
        return order != 0 ? order : left.bodyHash().compareTo(right.bodyHash());
    };

    public static TransactionKey read(LayoutReader in) {
        return new TransactionKey(in.i64(), TransactionId.read(in), Hash.read(in));
    }

    public boolean sharesIdWith(TransactionKey other) {
        return origin == other.origin && id.equals(other.id);
    }

    @Override
    public int compareTo(TransactionKey other) {
        return BY_CLOSING.compare(this, other);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(origin).put(id).put(bodyHash);
    }
}
