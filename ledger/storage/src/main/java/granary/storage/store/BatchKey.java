package granary.storage.store;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;

/** The key of a batch on disk: its expiry and then its id, so that batches sort by time. */
public record BatchKey(long expiryMillis, Hash batch) implements Encodable, Comparable<BatchKey> {
    public static BatchKey of(BatchHeader header) {
        return new BatchKey(header.expiryMillis(), header.id());
    }

    public static BatchKey read(LayoutReader in) {
        return new BatchKey(in.i64(), Hash.read(in));
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(expiryMillis).put(batch);
    }

    @Override
    public int compareTo(BatchKey other) {
        int byExpiry = Long.compare(expiryMillis, other.expiryMillis);
        return byExpiry != 0 ? byExpiry : batch.compareTo(other.batch);
    }
}
