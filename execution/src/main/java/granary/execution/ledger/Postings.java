package granary.execution.ledger;

import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The entries that a running block has made, in order. They reach the accounts only when the block ends. */
final class Postings {
    /** An entry is the head of those before it, the block's height and time, and then a posting. */
    private static final int POSTING_OFFSET = Hash.BYTES + 2 * Long.BYTES;

    /** The position, the body's hash, the signed amount, and the balance that it leaves. */
    private static final int POSTING_BYTES = Integer.BYTES + Hash.BYTES + 2 * Long.BYTES;

    private final ByteBuffer entry = ByteBuffer.allocate(POSTING_OFFSET + POSTING_BYTES);
    private int[] accounts = new int[16];
    private ByteBuffer postings = ByteBuffer.allocate(accounts.length * POSTING_BYTES);
    private int count;

    void add(int account, int position, Hash bodyHash, long signedAmount, long balance) {
        if (count == accounts.length) {
            accounts = Arrays.copyOf(accounts, 2 * count);
            postings = ByteBuffer.allocate(accounts.length * POSTING_BYTES).put(postings.flip());
        }
        accounts[count++] = account;
        postings.putInt(position).putLong(bodyHash.word0()).putLong(bodyHash.word1());
        postings.putLong(bodyHash.word2()).putLong(bodyHash.word3());
        postings.putLong(signedAmount).putLong(balance);
    }

    int count() {
        return count;
    }

    int account(int posting) {
        return accounts[posting];
    }

    /** Brings an account's state up to one of its postings: the balance, and after it the head of the entries. */
    void enter(int posting, BlockHeader block, byte[] page, int stateOffset) {
        int headOffset = stateOffset + Long.BYTES;
        entry.clear().put(page, headOffset, Hash.BYTES).putLong(block.height()).putLong(block.timeMillis());
        entry.put(postings.array(), posting * POSTING_BYTES, POSTING_BYTES);
        System.arraycopy(entry.array(), entry.capacity() - Long.BYTES, page, stateOffset, Long.BYTES);
        Domain.ENTRY.hashInto(entry.array(), 0, entry.capacity(), page, headOffset);
    }

    void clear() {
        count = 0;
        postings.clear();
    }
}
