package granary.execution.ledger.rules;

import granary.execution.ledger.history.EntryTree;
import granary.protocol.chain.BlockHeader;
import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Hash;
import granary.protocol.port.Parallel;
import granary.protocol.state.Entry;
import granary.protocol.state.PackedEntries;
import granary.protocol.transaction.TransactionKey;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Accumulates the entries that the running block makes, in the very layout that is hashed. It numbers them for their
 * members at once, and hash-chains them when the block ends, so that many can be hashed at a time.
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

    /** For each entry, the index of its account's previous one. */
    private int[] earlier = new int[FIRST_CAPACITY];

    /** Where each entry starts, and then where the next one will. */
    private int[] starts = new int[FIRST_CAPACITY + 1];

    private int count;

    private long height;
    private long timeMillis;

    EntryLog(long[] sequences) {
        this.sequences = sequences;
    }

    void begin(BlockHeader block) {
        height = block.height();
        timeMillis = block.timeMillis();
    }

    /** Makes room for so many entries at once, before the block has made any. */
    void expect(int most) {
        if (most > earlier.length) {
            resize(most);
        }
        if (most * Entry.MIN_BYTES > entries.capacity()) {
            entries = ByteBuffer.allocate(most * Entry.MIN_BYTES * 5 / 4);
        }
    }

    long nextSequence(int member) {
        return sequences[member];
    }

    /** Applies the posting to the account, and adds its entry. */
    void post(WorkingAccount account, Posting posting) {
        if (count == earlier.length) {
            // The fullest block has over 200,000 entries, and doubling could leave much of this unused.
            resize(count + (count < MOST_KEPT ? count : count / 4));
        }
        byte[] reference = posting.cause().reference().array();
        if (entries.remaining() < Entry.MIN_BYTES + reference.length) {
            entries = ByteBuffer.allocate(entries.capacity() + entries.capacity() / 4)
                    .put(entries.flip());
        }
        earlier[count] = account.latestEntry();
        account.apply(posting, count);
        int member = account.member();
        TransactionKey key = posting.cause().transaction();
        ByteBuffer out = entries;
        put(out, account.terms().entries())
                .putLong(account.number())
                .putShort((short) member)
                .putLong(sequences[member]++);
        out.putLong(height).putLong(timeMillis).putInt(posting.cause().position());
        out.putLong(key.origin()).putLong(key.id().high()).putLong(key.id().low());
        put(out, key.bodyHash()).put((byte) posting.cause().step()).put((byte)
                posting.kind().code());
        out.putLong(posting.counterparty()).putLong(posting.amount()).putLong(posting.heldAmount());
        out.putLong(account.balance())
                .putLong(account.held())
                .put((byte) reference.length)
                .put(reference);
        starts[++count] = out.position();
    }

    /** Takes back the latest entry, which was of that member. */
    void removeLast(int member) {
        sequences[member]--;
        entries.position(starts[--count]);
    }

    /** Ends a block, and starts afresh. */
    EntryTree end(Parallel parallel) {
        byte[] bytes = Arrays.copyOf(entries.array(), entries.position());
        int[] bounds = Arrays.copyOf(starts, count + 1);
        byte[] hashes = EntryChains.hash(bytes, bounds, earlier, parallel);
        var tree = new EntryTree(new PackedEntries(Bytes.wrap(bytes), bounds), hashes, parallel);
        entries.clear();
        count = 0;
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

        earlier = Arrays.copyOf(earlier, capacity);
    }

    private static ByteBuffer put(ByteBuffer out, Hash hash) {
        return out.putLong(hash.word0())
                .putLong(hash.word1())
                .putLong(hash.word2())
                .putLong(hash.word3());
    }
}
