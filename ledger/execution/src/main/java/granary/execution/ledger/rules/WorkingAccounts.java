package granary.execution.ledger.rules;

import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.register.Register;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** The accounts that the running block has used, in a hash table that no choice of account numbers can crowd. */
final class WorkingAccounts {
    private final Register register;
    private final KeyedHash keyedHash;
    private final List<WorkingAccount> used = new ArrayList<>();

    /** Each place is zero, or has half of a number's keyed hash and then its index in {@link #used}, plus one. */
    private long[] places;

    /** This field is never read. It keeps the compiler from leaving out {@link #prefetch}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    /** The table starts with room for so many accounts. */
    WorkingAccounts(Register register, int expected) {
        this.register = register;
        keyedHash = register.keyedHash();
        places = new long[4 * Integer.highestOneBit(expected + 1)];
    }

    /** Returns the account, which is read from the register at its first use. It may not {@linkplain WorkingAccount#exists exist}. */
    WorkingAccount get(long number) {
        int hash = (int) keyedHash.of(number);
        for (int at = hash & (places.length - 1); places[at] != 0; at = (at + 1) & (places.length - 1)) {
            if (hashIn(places[at]) == hash) {
                WorkingAccount account = used.get((int) places[at] - 1);
                if (account.number() == number) {
                    return account;
                }
            }
        }
        return load(number, hash);
    }

    /** Fetches those that the block has used from here, and the rest from the register. Each step needs what the one before has fetched. */
    void prefetch(long[] numbers, int count) {
        var hashes = new int[count];
        var items = new long[count];
        for (int i = 0; i < count; i++) {
            hashes[i] = (int) keyedHash.of(numbers[i]);
            items[i] = places[hashes[i] & (places.length - 1)];
        }
        int unused = 0;
        int found = 0;
        for (int i = 0; i < count; i++) {
            if (items[i] != 0 && hashIn(items[i]) == hashes[i]) {
                items[found++] = items[i];
            } else {
                numbers[unused++] = numbers[i];
            }
        }
        int sum = 0;
        for (int i = 0; i < found; i++) {
            WorkingAccount account = used.get((int) items[i] - 1);
            sum += account.exists() ? account.member() + (int) account.terms().held() : 0;
        }
        prefetched += sum;
        register.prefetch(numbers, unused);
    }

    /** In the order of their first use. */
    List<WorkingAccount> all() {
        return used;
    }

    private WorkingAccount load(long number, int hash) {
        int slot = register.slotOfAccount(number);
        var account = new WorkingAccount(number, slot, slot == Register.NO_SLOT ? null : register.accountAt(slot));
        used.add(account);
        if (2 * used.size() > places.length) {
            long[] smaller = places;
            places = new long[2 * smaller.length];
            LongStream.of(smaller).filter(item -> item != 0).forEach(this::place);
        }
        place((long) hash << Integer.SIZE | used.size());
        return account;
    }

    private void place(long item) {
        int at = hashIn(item) & (places.length - 1);
        while (places[at] != 0) {
            at = (at + 1) & (places.length - 1);
        }
        places[at] = item;
    }

    private static int hashIn(long item) {
        return (int) (item >>> Integer.SIZE);
    }
}
