package granary.execution.ledger.register;

import granary.protocol.crypto.Hash;
import java.util.Arrays;

/** The new amounts and heads of the accounts in which a block has changed nothing else. */
public final class AccountTails {
    /** Each account's slot, and then the number of its tail. */
    private long[] order;

    private final byte[] tails;
    private int count;
    private boolean sorted;

    public AccountTails(int most) {
        order = new long[most];
        tails = new byte[most * EncodedAccount.TAIL_BYTES];
    }

    public void add(int slot, long balance, long held, Hash entries) {
        EncodedAccount.writeTail(balance, held, entries, tails, count * EncodedAccount.TAIL_BYTES);
        order[count] = (long) slot << Integer.SIZE | count;
        count++;
        sorted = false;
    }

    int count() {
        return count;
    }

    /** In the order of their slots, all that follows reads memory from front to back. */
    public void sortBySlot() {
        if (sorted) {
            return;
        }
        // This is a radix sort. A comparison sort mispredicts a branch for each bit of the count.
        long allBits = 0;
        for (int i = 0; i < count; i++) {
            allBits |= order[i];
        }
        long[] spare = new long[order.length];
        for (int shift = Integer.SIZE; shift < Long.SIZE && allBits >>> shift != 0; shift += Byte.SIZE) {
            sortByByte(shift, spare);
            long[] used = order;
            order = spare;
            spare = used;
        }
        sorted = true;
    }

    private void sortByByte(int shift, long[] target) {
        var next = new int[(1 << Byte.SIZE) + 1];
        for (int i = 0; i < count; i++) {
            next[((int) (order[i] >>> shift) & 0xff) + 1]++;
        }
        for (int digit = 1; digit < next.length; digit++) {
            next[digit] += next[digit - 1];
        }
        for (int i = 0; i < count; i++) {
            target[next[(int) (order[i] >>> shift) & 0xff]++] = order[i];
        }
    }

    /** Returns how many of the sorted tails have a lower slot than this. */
    int countBelow(int slot) {
        return -1 - Arrays.binarySearch(order, 0, count, ((long) slot << Integer.SIZE) - 1);
    }

    int slot(int index) {
        return (int) (order[index] >>> Integer.SIZE);
    }

    void write(int index, LeafWrites writes) {
        writes.writeEnd(slot(index), tails, (int) order[index] * EncodedAccount.TAIL_BYTES, EncodedAccount.TAIL_BYTES);
    }
}
