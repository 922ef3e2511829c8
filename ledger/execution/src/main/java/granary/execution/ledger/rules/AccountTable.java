package granary.execution.ledger.rules;

import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.register.Register;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Some of the accounts that the running block uses, in a hash table that no choice of account numbers can crowd. */
final class AccountTable {
    /** How many accounts are fetched from memory together. */
    private static final int FETCHED_AT_ONCE = 128;

    private final Register register;
    private final KeyedHash keyedHash;
    private final List<WorkingAccount> used = new ArrayList<>();

    /** Each place is zero, or has half of a number's keyed hash and then its index in {@link #used}, plus one. */
    private long[] places;

    /** The table starts with room for so many accounts. */
    AccountTable(Register register, int expected) {
        this.register = register;
        keyedHash = register.keyedHash();
        places = new long[2 * Integer.highestOneBit(expected + 1)];
    }

    /** Returns the account, which is read from the register at its first use. It may not {@linkplain WorkingAccount#exists exist}. */
    WorkingAccount get(long number) {
        return get(number, (int) keyedHash.of(number));
    }

    private WorkingAccount get(long number, int hash) {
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

    /** Returns these accounts in their order, and waits for memory many at a time. */
    WorkingAccount[] getAll(long[] numbers) {
        var accounts = new WorkingAccount[numbers.length];
        var hashes = new int[FETCHED_AT_ONCE];
        var unseen = new long[FETCHED_AT_ONCE];
        for (int first = 0; first < numbers.length; first += FETCHED_AT_ONCE) {
            int some = Math.min(FETCHED_AT_ONCE, numbers.length - first);
            for (int i = 0; i < some; i++) {
                hashes[i] = (int) keyedHash.of(numbers[first + i]);
            }
            int count = 0;
            for (int i = 0; i < some; i++) {
                unseen[count] = numbers[first + i];
                count += hashIn(places[hashes[i] & (places.length - 1)]) == hashes[i] ? 0 : 1;
            }
            register.prefetch(unseen, count);
            for (int i = 0; i < some; i++) {
                accounts[first + i] = get(numbers[first + i], hashes[i]);
            }
        }
        return accounts;
    }

    /** In the order of their first use. */
    List<WorkingAccount> all() {
        return used;
    }

    private WorkingAccount load(long number, int hash) {
        int slot = register.slotOfAccount(number);
        var account = new WorkingAccount(
                number,
                slot,
                slot == Register.NO_SLOT ? null : register.accountAt(slot).copy());
        used.add(account);
        if (3 * used.size() > 2 * places.length - 2) {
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
