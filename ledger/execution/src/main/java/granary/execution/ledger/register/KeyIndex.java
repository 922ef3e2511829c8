package granary.execution.ledger.register;

import granary.protocol.crypto.Hash;
import granary.protocol.register.RecordKey;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.HoldId;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * A sorted index from the register's keys to their slots, built as a two-level B+ tree of runs under one directory. For
 * each key it holds only a rank, a number that sorts as the key does, and it reads the whole key where two ranks are
 * equal. No choice of keys makes it slow, and it grows without ever being rebuilt.
 */
public final class KeyIndex {
    private static final int MAX_RUN = 256;

    /** A run's array has room for a multiple of this many items. */
    private static final int RUN_STEP = 16;

    private static final int RANK_BITS = 56;

    private final IntFunction<RecordKey> keyAt;

    /** Each item of a run is two numbers: its rank, and its slot. No run is empty. */
    private long[][] runs = new long[1][];

    private long[] firstRanks = new long[1];
    private int[] sizes = new int[1];
    private int count;

    public KeyIndex(IntFunction<RecordKey> keyAt) {
        this.keyAt = keyAt;
    }

    public int runs() {
        return count;
    }

    /** Returns the slot of the highest key that is not above this one or, if there is none, of the highest of all. */
    public int floor(RecordKey key) {
        long rank = rankOf(key);
        int run = runOf(rank, key);
        return slotBefore(run, itemsUpTo(run, rank, key));
    }

    /** Returns the slot of the key before this one, which must be in the index. The highest key precedes the lowest. */
    int previous(RecordKey key) {
        long rank = rankOf(key);
        int run = runOf(rank, key);
        return slotBefore(run, itemsUpTo(run, rank, key) - 1);
    }

    /** Visits the slots in rising order of key, from the first key that is above this one. */
    void forEachAbove(RecordKey key, IntConsumer action) {
        long rank = rankOf(key);
        int first = runOf(rank, key);
        for (int run = first; run < count; run++) {
            for (int item = run == first ? itemsUpTo(run, rank, key) : 0; item < sizes[run]; item++) {
                action.accept(slotAt(run, item));
            }
        }
    }

    /** Visits the slots in rising order of key, from this key or the first above it, for as long as the visitor returns true. */
    void visitFrom(RecordKey key, IntPredicate visitor) {
        long rank = rankOf(key);
        int run = runOf(rank, key);
        int item = itemsUpTo(run, rank, key);
        if (item > 0 && keyAt.apply(slotAt(run, item - 1)).equals(key)) {
            item--;
        }
        for (; run < count; run++, item = 0) {
            for (; item < sizes[run]; item++) {
                if (!visitor.test(slotAt(run, item))) {
                    return;
                }
            }
        }
    }

    /** The key must be new. */
    public void add(RecordKey key, int slot) {
        long rank = rankOf(key);
        if (count == 0) {
            insertRun(0, new long[] {rank, slot});
            return;
        }
        if (rank > runs[count - 1][2 * (sizes[count - 1] - 1)]) {
            append(rank, slot);
            return;
        }
        int run = runOf(rank, key);
        if (sizes[run] == MAX_RUN) {
            insertRun(run + 1, Arrays.copyOfRange(runs[run], MAX_RUN, 2 * MAX_RUN));
            resize(run, MAX_RUN / 2);
            run = runOf(rank, key);
        }
        int item = itemsUpTo(run, rank, key);
        resize(run, sizes[run] + 1);
        long[] items = runs[run];
        System.arraycopy(items, 2 * item, items, 2 * item + 2, 2 * (sizes[run] - 1 - item));
        items[2 * item] = rank;
        items[2 * item + 1] = slot;
        firstRanks[run] = items[0];
    }

    /** Founding accounts come in rising order, and need no search. Their runs are left full, so they take the least memory. */
    private void append(long rank, int slot) {
        int run = count - 1;
        int item = sizes[run];
        if (item == MAX_RUN) {
            insertRun(count, new long[] {rank, slot});
            return;
        }
        if (runs[run].length == 2 * item) {
            runs[run] = Arrays.copyOf(runs[run], 2 * MAX_RUN);
        }
        sizes[run]++;
        runs[run][2 * item] = rank;
        runs[run][2 * item + 1] = slot;
    }

    /** The key must be in the index, and still in its old slot. */
    void move(RecordKey key, int slot) {
        long rank = rankOf(key);
        int run = runOf(rank, key);
        runs[run][2 * (itemsUpTo(run, rank, key) - 1) + 1] = slot;
    }

    /** The key must be in the index, and still in its slot. */
    public void remove(RecordKey key) {
        long rank = rankOf(key);
        int run = runOf(rank, key);
        int item = itemsUpTo(run, rank, key) - 1;
        long[] items = runs[run];
        System.arraycopy(items, 2 * item + 2, items, 2 * item, 2 * (sizes[run] - 1 - item));
        firstRanks[run] = items[0];
        resize(run, sizes[run] - 1);
        if (sizes[run] == 0) {
            shiftRuns(run + 1, run);
        } else {
            joinIfThin(run);
            joinIfThin(run - 1);
        }
    }

    /** Two neighbouring runs always fill more than half a run, so the directory stays short whichever keys remain. */
    private void joinIfThin(int run) {
        if (run >= 0 && run + 1 < count && sizes[run] + sizes[run + 1] <= MAX_RUN / 2) {
            int own = sizes[run];
            resize(run, own + sizes[run + 1]);
            System.arraycopy(runs[run + 1], 0, runs[run], 2 * own, 2 * sizes[run + 1]);
            shiftRuns(run + 2, run + 1);
        }
    }

    /** Returns the last run that begins at or below the key, or else the first. */
    private int runOf(long rank, RecordKey key) {
        int low = 0;
        int high = count - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            long first = firstRanks[middle];
            if (first < rank || (first == rank && isNotAbove(middle, 0, key))) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** How many of a run's keys are not above this one. */
    private int itemsUpTo(int run, long rank, RecordKey key) {
        long[] items = runs[run];
        int low = 0;
        int high = sizes[run];
        while (low < high) {
            int middle = (low + high) >>> 1;
            long probed = items[2 * middle];
            if (probed < rank || (probed == rank && isNotAbove(run, middle, key))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private boolean isNotAbove(int run, int item, RecordKey key) {
        return keyAt.apply(slotAt(run, item)).compareTo(key) <= 0;
    }

    private int slotBefore(int run, int item) {
        int earlier = Math.floorMod(run - 1, count);
        return item > 0 ? slotAt(run, item - 1) : slotAt(earlier, sizes[earlier] - 1);
    }

    private int slotAt(int run, int item) {
        return (int) runs[run][2 * item + 1];
    }

    private void resize(int run, int size) {
        sizes[run] = size;
        int length = 2 * RUN_STEP * Math.ceilDiv(size, RUN_STEP);
        if (runs[run].length != length) {
            runs[run] = Arrays.copyOf(runs[run], length);
        }
    }

    private void insertRun(int run, long[] items) {
        if (count == runs.length) {
            runs = Arrays.copyOf(runs, 2 * count);
            firstRanks = Arrays.copyOf(firstRanks, 2 * count);
            sizes = Arrays.copyOf(sizes, 2 * count);
        }
        shiftRuns(run, run + 1);
        runs[run] = items;
        firstRanks[run] = items[0];
        sizes[run] = items.length / 2;
    }

    private void shiftRuns(int from, int to) {
        System.arraycopy(runs, from, runs, to, count - from);
        System.arraycopy(firstRanks, from, firstRanks, to, count - from);
        System.arraycopy(sizes, from, sizes, to, count - from);
        count += to - from;
    }

    /** A rank is the key's kind, and then the number that its layout begins with, capped at the most that fits. */
    private static long rankOf(RecordKey key) {
        return switch (key) {
            case RecordKey.OfAccount(long number) -> rank(1, number);
            case RecordKey.OfAsset(AssetId id) -> rank(2, id.member());
            case RecordKey.OfHold(HoldId id) -> rank(3, id.origin());
            case RecordKey.OfBook(int member) -> rank(4, member);
            case RecordKey.OfCatalogue(int member) -> rank(5, member);
            case RecordKey.OfKeyLog log -> rank(6, log.number());
            case RecordKey.OfCounters(int member, int group) -> rank(7, (long) member << Byte.SIZE | group);
            case RecordKey.OfTicket(Hash name) -> rank(8, name.word0() >>> (Long.SIZE - RANK_BITS));
            case RecordKey.OfReturns(long account, var _) -> rank(9, account);
        };
    }

    private static long rank(long kind, long unsigned) {
        return kind << RANK_BITS | (unsigned >>> RANK_BITS == 0 ? unsigned : (1L << RANK_BITS) - 1);
    }
}
