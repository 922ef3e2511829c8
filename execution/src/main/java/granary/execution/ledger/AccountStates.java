package granary.execution.ledger;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Hash;
import granary.protocol.state.AccountRow;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The part of some accounts that blocks can change, packed in rising order of account: the number in four bytes, then
 * the balance and the head of the entries. It serves to store a checkpoint, and to undo a block.
 */
public record AccountStates(Bytes packed) {
    static final int STATE_BYTES = Long.BYTES + Hash.BYTES;
    static final int ITEM_BYTES = Integer.BYTES + STATE_BYTES;

    public AccountStates {
        MalformedException.require(packed.length() % ITEM_BYTES == 0, "the accounts' states are cut short");
    }

    /** Leaves out the accounts that have no entries and have not moved, since they are as they opened. */
    public static AccountStates of(List<AccountRow> accounts) {
        var out = new Writer(accounts.size() * ITEM_BYTES);
        for (AccountRow account : accounts) {
            if (account.hasMoved() || !account.entries().equals(Hash.ZERO)) {
                out.i32(Math.toIntExact(account.number()))
                        .i64(account.balance())
                        .put(account.entries());
            }
        }
        return new AccountStates(Bytes.wrap(out.toArray()));
    }

    public int count() {
        return packed.length() / ITEM_BYTES;
    }

    public int number(int item) {
        return ByteBuffer.wrap(packed.array()).getInt(item * ITEM_BYTES);
    }

    /** The first item whose account is not below that number. */
    private int firstFrom(int number) {
        int low = 0;
        int high = count();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (number(middle) < number) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /**
     * Puts the states that it has for them into neighbouring accounts of one page, which begin with that number. Returns how
     * many bytes it wrote.
     */
    int layOver(int first, byte[] accounts) {
        int end = firstFrom(first + accounts.length / AccountRow.BYTES);
        int start = firstFrom(first);
        for (int item = start; item < end; item++) {
            copyTo(item, accounts, Accounts.stateOffset(number(item) - first));
        }
        return (end - start) * STATE_BYTES;
    }

    void copyTo(int item, byte[] target, int targetOffset) {
        System.arraycopy(packed.array(), item * ITEM_BYTES + Integer.BYTES, target, targetOffset, STATE_BYTES);
    }
}
