package granary.execution.ledger.rules;

import granary.execution.ledger.dedup.KeyedHash;
import granary.execution.ledger.register.Register;
import granary.protocol.port.Parallel;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The accounts that the running block uses. Those that its transfers name are looked up before the rules run, on several cores if
 * they are many, and lie in memory in the order of their first use. The rules, which are serial, then seldom wait for memory.
 */
final class WorkingAccounts {
    /** A large block's accounts are dealt among so many tables, which are filled in parallel. */
    private static final int MOST_TABLES = 8;

    /** The size of the cache of the accounts that the next few transactions name. */
    private static final int NEXT_SLOTS = 1024;

    private final KeyedHash keyedHash;
    private final AccountTable[] tables;
    private final long[] expected;

    /** For each table, its accounts among the expected ones, and how many of them the rules have come to. */
    private final WorkingAccount[][] queues;

    private final int[] taken;
    private final @Nullable WorkingAccount[] next = new WorkingAccount[NEXT_SLOTS];
    private int reached;

    /** This field is never read. It keeps the compiler from leaving out the prefetching. */
    @SuppressWarnings("UnusedVariable")
    private int prefetched;

    /** The expected numbers may repeat. They change only how fast an account is found. */
    WorkingAccounts(Register register, long[] expected, Parallel parallel) {
        this.expected = expected;
        keyedHash = register.keyedHash();
        tables = new AccountTable[parallel.partsFor(expected.length, MOST_TABLES)];
        queues = new WorkingAccount[tables.length][];
        taken = new int[tables.length];
        parallel.forEach(tables.length, table -> {
            long[] own = expectedIn(table);
            tables[table] = new AccountTable(register, own.length);
            queues[table] = tables[table].getAll(own);
        });
    }

    /** Says that the next so many of the expected accounts are about to be used. */
    void approach(int count) {
        var accounts = new WorkingAccount[count];
        for (int i = 0; i < count; i++) {
            long hash = keyedHash.of(expected[reached++]);
            int table = tableOf(hash);
            accounts[i] = queues[table][taken[table]++];
            next[(int) hash & (NEXT_SLOTS - 1)] = accounts[i];
        }
        int sum = 0;
        for (WorkingAccount account : accounts) {
            sum += account.exists() ? account.terms().touch() : 0;
        }
        prefetched += sum;
    }

    /** Returns the account, which may not {@linkplain WorkingAccount#exists exist}. */
    WorkingAccount get(long number) {
        long hash = keyedHash.of(number);
        WorkingAccount cached = next[(int) hash & (NEXT_SLOTS - 1)];
        return cached != null && cached.number() == number ? cached : tables[tableOf(hash)].get(number);
    }

    int size() {
        return Stream.of(tables).mapToInt(table -> table.all().size()).sum();
    }

    /** The order differs between nodes. */
    void forEach(Consumer<WorkingAccount> action) {
        for (AccountTable table : tables) {
            table.all().forEach(action);
        }
    }

    private long[] expectedIn(int table) {
        if (tables.length == 1) {
            return expected;
        }
        var own = new long[expected.length / tables.length + 1];
        int count = 0;
        for (long number : expected) {
            if (count == own.length) {
                own = Arrays.copyOf(own, 2 * count);
            }
            own[count] = number;
            count += tableOf(keyedHash.of(number)) == table ? 1 : 0;
        }
        return Arrays.copyOf(own, count);
    }

    private int tableOf(long hash) {
        return (int) (hash >>> Integer.SIZE) & (tables.length - 1);
    }
}
