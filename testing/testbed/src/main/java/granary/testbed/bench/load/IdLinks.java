package granary.testbed.bench.load;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Which rows repeat an id, and which wait for one. An id is named by its head: the first row that has it. */
public final class IdLinks {
    public static final int NO_ROW = -1;

    /** For a load whose rows all have an id of their own and wait for nothing. It takes no memory. */
    static final IdLinks NONE = new IdLinks(0);

    private static final int MISSING_ID = -2;

    private final int[] head;
    private final int[] sends;
    private final int[] awaited;
    private final int[] firstWaiter;
    private final int[] nextWaiter;

    private IdLinks(int rows) {
        head = new int[rows];
        sends = new int[rows];
        awaited = noRows(rows);
        firstWaiter = noRows(rows);
        nextWaiter = noRows(rows);
    }

    static IdLinks of(LongList ids, LongList after) {
        var links = new IdLinks(ids.size());
        int[] table = noRows(2 * ids.size() + 1);
        for (int row = 0; row < ids.size(); row++) {
            int slot = slotOf(ids.get(row), table, ids);
            if (table[slot] == NO_ROW) {
                table[slot] = row;
            }
            links.head[row] = table[slot];
            links.sends[table[slot]]++;
        }
        // Backwards, so that each list of waiters comes out in the order of the rows.
        for (int row = ids.size() - 1; row >= 0; row--) {
            if (after.get(row) != 0) {
                links.await(row, table[slotOf(after.get(row), table, ids)]);
            }
        }
        return links;
    }

    public int head(int row) {
        return head.length == 0 ? row : head[row];
    }

    /** How many rows have this row's id. */
    public int sends(int row) {
        return head.length == 0 ? 1 : sends[head[row]];
    }

    /** The head of the id that this row waits for, or {@link #NO_ROW}. */
    public int awaited(int row) {
        return head.length == 0 ? NO_ROW : awaited[row];
    }

    /** Whether any row waits for this row's id. */
    public boolean isAwaited(int row) {
        return head.length > 0 && firstWaiter[head[row]] != NO_ROW;
    }

    public void forEachWaiter(int row, IntConsumer action) {
        for (int waiter = firstWaiter[head[row]]; waiter != NO_ROW; waiter = nextWaiter[waiter]) {
            action.accept(waiter);
        }
    }

    OptionalInt firstRowAwaitingMissingId() {
        return IntStream.range(0, head.length)
                .filter(row -> awaited[row] == MISSING_ID)
                .findFirst();
    }

    /** The first row that would never be due even if everything sent were saved. */
    OptionalInt firstRowNeverDue() {
        var saved = new BitSet(head.length);
        var due = new ArrayDeque<Integer>();
        for (int row = 0; row < head.length; row++) {
            if (awaited[row] == NO_ROW && isAwaited(row)) {
                due.add(row);
            }
            for (Integer next = due.poll(); next != null; next = due.poll()) {
                if (!saved.get(head[next])) {
                    saved.set(head[next]);
                    forEachWaiter(next, due::add);
                }
            }
        }
        return IntStream.range(0, head.length)
                .filter(row -> awaited[row] >= 0 && !saved.get(awaited[row]))
                .findFirst();
    }

    private void await(int row, int awaitedHead) {
        if (awaitedHead == NO_ROW) {
            awaited[row] = MISSING_ID;
            return;
        }
        awaited[row] = awaitedHead;
        nextWaiter[row] = firstWaiter[awaitedHead];
        firstWaiter[awaitedHead] = row;
    }

    /** Open addressing: the slot that holds the id's head, or the empty one where it belongs. */
    private static int slotOf(long id, int[] table, LongList ids) {
        int slot = (int) (((id * 0x9e3779b97f4a7c15L) >>> 32) % table.length);
        while (table[slot] != NO_ROW && ids.get(table[slot]) != id) {
            slot = (slot + 1) % table.length;
        }
        return slot;
    }

    private static int[] noRows(int length) {
        int[] rows = new int[length];
        Arrays.fill(rows, NO_ROW);
        return rows;
    }
}
