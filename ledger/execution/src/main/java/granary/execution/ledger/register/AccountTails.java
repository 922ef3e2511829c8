package granary.execution.ledger.register;

import granary.protocol.crypto.Hash;
import java.util.Arrays;

/** The new amounts and heads of the accounts in which a block has changed nothing else. */
public final class AccountTails {
    /** Each account's slot, and then the number of its tail. */
    private final long[] order;

    private final byte[] tails;
    private int count;

    public AccountTails(int most) {
        order = new long[most];
        tails = new byte[most * EncodedAccount.TAIL_BYTES];
    }

    public void add(int slot, long balance, long held, Hash entries) {
        EncodedAccount.writeTail(balance, held, entries, tails, count * EncodedAccount.TAIL_BYTES);
        order[count] = (long) slot << Integer.SIZE | count;
        count++;
    }

    int count() {
        return count;
    }

    /** In the order of their slots, all that follows reads memory from front to back. */
    void sortBySlot() {
        Arrays.sort(order, 0, count);
    }

    int slot(int index) {
        return (int) (order[index] >>> Integer.SIZE);
    }

    void write(int index, LeafWrites writes) {
        writes.writeEnd(slot(index), tails, (int) order[index] * EncodedAccount.TAIL_BYTES, EncodedAccount.TAIL_BYTES);
    }
}
