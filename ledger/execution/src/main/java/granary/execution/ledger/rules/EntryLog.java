package granary.execution.ledger.rules;

import granary.execution.ledger.history.EntryTree;
import granary.execution.ledger.history.PackedEntries;
import granary.execution.ledger.register.HashCopier;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.state.Entry;
import granary.protocol.transaction.TransactionKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * Accumulates the entries that the running block makes, in the very layout that is hashed. It numbers them for their
 * members at once, and hash-chains them a little later, when there are enough to hash many at a time.
 */
final class EntryLog {
    /** This value replaces an entry's index when the account has had no entry in this block. */
    static final int NONE = -1;

    private static final int FIRST_CAPACITY = 16;

    /** The buffers serve block after block, unless an unusual one made them larger than this. */
    private static final int MOST_KEPT = 1 << 16;

    /** For each member, the sequence number of its next entry. */
    private final long[] sequences;

    private ByteBuffer entries = ByteBuffer.allocate(FIRST_CAPACITY * Entry.MAX_BYTES);
    private byte[] hashes = new byte[FIRST_CAPACITY * Hash.BYTES];

    /** For each entry, the index of its account's previous one. */
    private int[] earlier = new int[FIRST_CAPACITY];

    /** Where each entry starts, and then where the next one will. */
    private int[] starts = new int[FIRST_CAPACITY + 1];

    private int count;
    private int chained;
    private long height;
    private long timeMillis;

    EntryLog(long[] sequences) {
        this.sequences = sequences;
    }

    void begin(BlockHeader block) {
        height = block.height();
        timeMillis = block.timeMillis();
    }

    long nextSequence(int member) {
        return sequences[member];
    }

    /**
     * Returns the new entry's index.
     *
     * @param latest the index of the account's latest entry, or {@link #NONE}
     * @param head what the entry follows if there is no such index
     */
    int add(long account, int member, int latest, Hash head, Posting posting, long balance, long held) {
        if (count == earlier.length) {
            // The fullest block has over 200,000 entries, and doubling could leave much of this unused.
            resize(count + (count < MOST_KEPT ? count : count / 4));
        }
        byte[] reference = posting.cause().reference().array();
        if (entries.remaining() < Entry.MIN_BYTES + reference.length) {
            entries = ByteBuffer.allocate(entries.capacity() + entries.capacity() / 4)
                    .put(entries.flip());
        }
        earlier[count] = latest;
        TransactionKey key = posting.cause().transaction();
        ByteBuffer out = entries;
        put(out, head).putLong(account).putShort((short) member).putLong(sequences[member]++);
        out.putLong(height).putLong(timeMillis).putInt(posting.cause().position());
        out.putLong(key.origin()).putLong(key.id().high()).putLong(key.id().low());
        put(out, key.bodyHash()).put((byte) posting.cause().step()).put((byte)
                posting.kind().code());
        out.putLong(posting.counterparty()).putLong(posting.amount()).putLong(posting.heldAmount());
        out.putLong(balance).putLong(held).put((byte) reference.length).put(reference);
        starts[count + 1] = out.position();
        return count++;
    }

    /**
     * Hashes the entries so far, in groups. An entry holds the hash of its account's previous entry, so a group ends
     * before an entry that needs a hash from the same group.
     */
    void chain() {
        while (chained < count) {
            int end = chained;
            for (; end < count && earlier[end] < chained; end++) {
                if (earlier[end] != NONE) {
                    HashCopier.copyHash(hashes, earlier[end] * Hash.BYTES, entries.array(), starts[end]);
                }
            }
            HashDomain.ENTRY.hashEach(entries.array(), starts, chained, end, hashes);
            chained = end;
        }
    }

    Hash hash(int index) {
        return Hash.at(hashes, Objects.checkIndex(index, chained) * Hash.BYTES);
    }

    /** Ends a block, and starts afresh. */
    EntryTree end() {
        chain();
        var packed = new PackedEntries(
                Bytes.wrap(Arrays.copyOf(entries.array(), entries.position())), Arrays.copyOf(starts, count + 1));
        var tree = new EntryTree(packed, hashes);
        entries.clear();
        count = 0;
        chained = 0;
        if (earlier.length > MOST_KEPT) {
            resize(MOST_KEPT);
        }
        if (entries.capacity() > MOST_KEPT * Entry.MIN_BYTES) {
            entries = ByteBuffer.allocate(MOST_KEPT * Entry.MIN_BYTES);
        }
        return tree;
    }

    private void resize(int capacity) {
        starts = Arrays.copyOf(starts, capacity + 1);
        hashes = Arrays.copyOf(hashes, capacity * Hash.BYTES);
        earlier = Arrays.copyOf(earlier, capacity);
    }

    private static ByteBuffer put(ByteBuffer out, Hash hash) {
        return out.putLong(hash.word0())
                .putLong(hash.word1())
                .putLong(hash.word2())
                .putLong(hash.word3());
    }
}
