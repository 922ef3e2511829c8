package granary.execution.ledger.rules;

import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Entry;
import granary.protocol.state.PackedEntries;
import granary.protocol.transaction.TransactionKey;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Accumulates the entries that the running block makes, in the very layout that is hashed. It numbers them for their
 * members at once, and leaves it to {@link EntryChains} to hash many at a time.
 */
final class EntryLog {
    /** This value replaces an entry's index when the account has had no entry in this block. */
    static final int NONE = -1;

    /** The runs' buffers serve block after block, as far as they take no more than this. */
    private static final int MOST_KEPT_BYTES = (1 << 16) * Entry.MIN_BYTES;

    /** For each member, the sequence number of its next entry. */
    private final long[] sequences;

    private final List<EntryRun> ended = new ArrayList<>();
    private final Deque<EntryRun> spare = new ArrayDeque<>();
    private EntryRun run = new EntryRun(0, 0);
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

    /** Applies the posting to the account, and adds its entry. */
    void post(WorkingAccount account, Posting posting) {
        byte[] reference = posting.cause().reference().array();
        run.reserve(Entry.MIN_BYTES + reference.length);
        run.earlier[run.count] = account.latestEntry();
        account.apply(posting, run.end());
        int member = account.member();
        TransactionKey key = posting.cause().transaction();
        ByteBuffer out = run.entries;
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
        run.starts[++run.count] = out.position();
    }

    /** Takes back the latest entry, which was of that member. */
    void removeLast(int member) {
        sequences[member]--;
        run.entries.position(run.starts[--run.count]);
    }

    int entriesInRun() {
        return run.count;
    }

    /** Returns the entries since the last call, and touches them no more. It comes between two transactions. */
    EntryRun endRun() {
        EntryRun last = run;
        ended.add(last);
        run = spare.isEmpty() ? new EntryRun(last.count, last.entries.position()) : spare.pop();
        run.restartAt(last.end());
        return last;
    }

    /** Ends a block, whose runs have all been ended and hashed, and starts afresh. */
    PackedEntries end() {
        PackedEntries packed = EntryRun.join(ended);
        spare.push(run);
        ended.reversed().forEach(spare::push);
        ended.clear();
        while (spare.stream().mapToLong(kept -> kept.entries.capacity()).sum() > MOST_KEPT_BYTES) {
            spare.removeLast();
        }
        run = spare.isEmpty() ? new EntryRun(0, 0) : spare.pop();
        run.restartAt(0);
        return packed;
    }

    private static ByteBuffer put(ByteBuffer out, Hash hash) {
        return out.putLong(hash.word0())
                .putLong(hash.word1())
                .putLong(hash.word2())
                .putLong(hash.word3());
    }
}
