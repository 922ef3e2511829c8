package granary.protocol.crypto;

import granary.protocol.codec.Encodable;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes SHA-256 with domain separation, with one tag for each kind of value. The tag is hashed first, so that no
 * value of one kind can pass for a value of another.
 */
public enum HashDomain {
    LEAF(0),
    INNER_NODE(1),
    GENESIS(2),
    OPENING_ACCOUNTS(3),
    BATCH_HEADER(4),
    BLOCK_HEADER(5),
    BLOCK_PAYLOAD(6),
    STATE(7),
    ENTRY(8),
    SHUFFLE(9),
    DESCRIPTION(10),
    BATCH_LIST(12),
    CHARTER(13),
    OPENING_PAYLOAD(14),
    LIST(20);

    private final byte tag;

    HashDomain(int tag) {
        this.tag = (byte) tag;
    }

    public Hash hash(Encodable value) {
        return hash(value.encode());
    }

    public Hash hash(byte[] bytes) {
        return hash(bytes, 0, bytes.length);
    }

    public Hash hash(byte[] bytes, int offset, int length) {
        return TaggedSha256.ofThread().hash(tag, bytes, offset, length);
    }

    Hash hash(Hash left, Hash right) {
        return TaggedSha256.ofThread().hash(tag, left, right);
    }

    /** Starts a tagged digest, for an input that comes in parts. */
    public MessageDigest begin() {
        MessageDigest sha256 = TaggedSha256.newDigest();
        sha256.update(tag);
        return sha256;
    }

    /** Hashes inputs of one length that lie back to back, and lays their hashes back to back in another array. */
    public void hashEach(int count, byte[] source, int offset, int length, byte[] target, int targetOffset) {
        Row row = row(count, target, targetOffset);
        if (row.group != null && length <= Sha256Group.MAX_SHORT_BYTES) {
            row.group.hashShort(tag, count, source, offset, length, target, targetOffset);
            return;
        }
        for (int i = 0; i < count; i++) {
            row.add(source, offset + i * length, length);
        }
    }

    /**
     * Hashes the inputs numbered from {@code first} up to {@code end}, whose lengths may differ. Input {@code i} runs from
     * {@code starts[i]} to {@code starts[i + 1]}, and its hash becomes the {@code i}th of the target.
     */
    public void hashEach(byte[] source, int[] starts, int first, int end, byte[] target) {
        Row row = row(end - first, target, first * Hash.BYTES);
        for (int i = first; i < end; i++) {
            row.add(source, starts[i], starts[i + 1] - starts[i]);
        }
    }

    public List<Hash> hashEach(List<byte[]> inputs) {
        var hashes = new byte[inputs.size() * Hash.BYTES];
        Row row = row(inputs.size(), hashes, 0);
        inputs.forEach(input -> row.add(input, 0, input.length));
        return IntStream.range(0, inputs.size())
                .mapToObj(i -> Hash.at(hashes, i * Hash.BYTES))
                .toList();
    }

    /** Begins to hash exactly so many inputs, wherever they lie. Inputs of similar lengths are the cheapest. */
    public Row row(int count, byte[] target, int targetOffset) {
        return new Row(count, target, targetOffset);
    }

    /**
     * Lays the hashes of its inputs back to back. They are there once the last input has been added, and until then no
     * input may change. A thread fills one row at a time.
     */
    public final class Row {
        private final TaggedSha256 single = TaggedSha256.ofThread();
        private final @Nullable Sha256Group group = single.emptyGroup();
        private final byte[] target;
        private int targetOffset;
        private int left;

        private Row(int count, byte[] target, int targetOffset) {
            this.target = target;
            this.targetOffset = targetOffset;
            left = count;
        }

        public void add(byte[] source, int offset, int length) {
            if (group == null) {
                single.hashInto(tag, source, offset, length, target, targetOffset);
                targetOffset += Hash.BYTES;
                return;
            }
            int waiting = group.add(tag, source, offset, length);
            if (--left <= 0 || waiting == Sha256Group.MAX_INPUTS) {
                group.hash(target, targetOffset);
                targetOffset += waiting * Hash.BYTES;
            }
        }
    }
}
