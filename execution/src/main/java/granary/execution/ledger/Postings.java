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

    private static final int ENTRY_BYTES = POSTING_OFFSET + POSTING_BYTES;

    /** As many as can be hashed for the price of one. */
    private static final int GROUP_SIZE = 16;

    private final ByteBuffer entries = ByteBuffer.allocate(GROUP_SIZE * ENTRY_BYTES);
    private final byte[] heads = new byte[GROUP_SIZE * Hash.BYTES];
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

    boolean isEmpty() {
        return count == 0;
    }

    /** Chains every posting into its account, sets the balances, and starts afresh. */
    void enterAll(BlockHeader block, byte[][] pages) {
        for (int first = 0, end; first < count; first = end) {
            end = endOfGroup(first);
            entries.clear();
            for (int posting = first; posting < end; posting++) {
                int account = accounts[posting];
                entries.put(
                        pages[account / Accounts.PAGE_SIZE], Accounts.stateOffset(account) + Long.BYTES, Hash.BYTES);
                entries.putLong(block.height()).putLong(block.timeMillis());
                entries.put(postings.array(), posting * POSTING_BYTES, POSTING_BYTES);
            }
            Domain.ENTRY.hashEach(end - first, entries.array(), 0, ENTRY_BYTES, heads, 0);
            for (int posting = first; posting < end; posting++) {
                byte[] page = pages[accounts[posting] / Accounts.PAGE_SIZE];
                int stateOffset = Accounts.stateOffset(accounts[posting]);
                Words.copyOne(postings.array(), (posting + 1) * POSTING_BYTES - Long.BYTES, page, stateOffset);
                Words.copyHash(heads, (posting - first) * Hash.BYTES, page, stateOffset + Long.BYTES);
            }
        }
        count = 0;
        postings.clear();
    }

    /** An entry holds the hash of its account's previous one, so a group ends before an account comes up again. */
    private int endOfGroup(int first) {
        int limit = Math.min(count, first + GROUP_SIZE);
        for (int next = first + 1; next < limit; next++) {
            for (int earlier = first; earlier < next; earlier++) {
                if (accounts[earlier] == accounts[next]) {
                    return next;
                }
            }
        }
        return limit;
    }
}
