package granary.execution.ledger.register;

import granary.execution.ledger.dedup.KeyedHash;
import java.util.Arrays;

/**
 * A hash table from an account's number to its slot. It finds an account with one cache miss, where the sorted
 * {@link KeyIndex} takes five. An item is half of the number's keyed hash, and the slot plus one. The number itself is read
 * from the leaf, so an item whose account has left its slot misleads nobody.
 */
final class AccountSlots {
    static final int ABSENT = -1;

    /** The table has this many parts, which grow one at a time, so that no block waits for all of it to be rebuilt. */
    private static final int PARTS = 256;

    private final LeafStore leaves;
    private final KeyedHash keyedHash;
    private final long[][] parts = new long[PARTS][2];
    private final int[] sizes = new int[PARTS];

    AccountSlots(LeafStore leaves, KeyedHash keyedHash) {
        this.leaves = leaves;
        this.keyedHash = keyedHash;
    }

    int find(long number) {
        long hash = keyedHash.of(number);
        long[] part = parts[partOf(hash)];
        for (int at = homeOf(hash, part); part[at] != 0; at = (at + 1) & (part.length - 1)) {
            if (haveOneHash(part[at], hash)) {
                EncodedAccount account = leaves.account(slotOf(part[at]));
                if (account != null && account.number() == number) {
                    return slotOf(part[at]);
                }
            }
        }
        return ABSENT;
    }

    /** Reads the memory at which a search for this account begins. */
    int touch(long number) {
        long hash = keyedHash.of(number);
        long[] part = parts[partOf(hash)];
        return (int) part[homeOf(hash, part)];
    }

    /** Returns what {@link #find} almost surely would, without reading a leaf. */
    int guess(long number) {
        long hash = keyedHash.of(number);
        long[] part = parts[partOf(hash)];
        int at = homeOf(hash, part);
        while (part[at] != 0 && !haveOneHash(part[at], hash)) {
            at = (at + 1) & (part.length - 1);
        }
        return slotOf(part[at]);
    }

    /**
     * Adds the accounts among the first so many leaves. The table must be empty. They are first listed by part, because a part
     * fits the processor's cache and the table does not.
     */
    void addAll(int slots) {
        for (int slot = 0; slot < slots; slot++) {
            EncodedAccount account = leaves.account(slot);
            if (account != null) {
                long hash = keyedHash.of(account.number());
                int index = partOf(hash);
                if (3L * ++sizes[index] > 2L * parts[index].length) {
                    parts[index] = Arrays.copyOf(parts[index], 2 * parts[index].length);
                }
                parts[index][sizes[index] - 1] = itemOf(hash, slot);
            }
        }
        Arrays.setAll(parts, index -> tableOf(parts[index], parts[index].length));
    }

    /** The account must be new. */
    void add(long number, int slot) {
        long hash = keyedHash.of(number);
        int index = partOf(hash);
        if (3L * ++sizes[index] > 2L * parts[index].length) {
            parts[index] = tableOf(parts[index], 2 * parts[index].length);
        }
        parts[index][placeOf(0, hash, parts[index])] = itemOf(hash, slot);
    }

    void move(long number, int from, int to) {
        long hash = keyedHash.of(number);
        long[] part = parts[partOf(hash)];
        part[placeOf(itemOf(hash, from), hash, part)] = itemOf(hash, to);
    }

    private static long[] tableOf(long[] items, int length) {
        var table = new long[length];
        for (long item : items) {
            if (item != 0) {
                table[placeOf(0, item, table)] = item;
            }
        }
        return table;
    }

    /** Returns the first place from the hash's home on that has this item, which is zero for a free place. */
    private static int placeOf(long item, long hash, long[] part) {
        int at = homeOf(hash, part);
        for (; part[at] != item; at = (at + 1) & (part.length - 1)) {
            if (part[at] == 0) {
                throw new IllegalStateException("the account in slot " + slotOf(item) + " was never added");
            }
        }
        return at;
    }

    private static int partOf(long hash) {
        return (int) hash & (PARTS - 1);
    }

    private static int homeOf(long hash, long[] part) {
        return (int) (hash >>> Integer.SIZE) & (part.length - 1);
    }

    private static boolean haveOneHash(long item, long hash) {
        return (item ^ hash) >>> Integer.SIZE == 0;
    }

    private static long itemOf(long hash, int slot) {
        return (hash >>> Integer.SIZE << Integer.SIZE) + slot + 1;
    }

    private static int slotOf(long item) {
        return (int) item - 1;
    }
}
