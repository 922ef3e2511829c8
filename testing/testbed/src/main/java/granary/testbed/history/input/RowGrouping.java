package granary.testbed.history.input;

import java.util.Arrays;

/** Sorts rows into groups that agree in some columns. A group is named by its first row. */
public final class RowGrouping {
    public static final int NO_ROW = -1;

    private final int[] first;

    RowGrouping(long[]... columns) {
        first = new int[columns[0].length];
        int[] slots = noRows(2 * first.length + 1);
        for (int row = 0; row < first.length; row++) {
            int slot = Math.floorMod(hash(columns, row), slots.length);
            while (slots[slot] != NO_ROW && !agree(columns, row, slots[slot])) {
                slot = (slot + 1) % slots.length;
            }
            if (slots[slot] == NO_ROW) {
                slots[slot] = row;
            }
            first[row] = slots[slot];
        }
    }

    static int[] noRows(int length) {
        int[] rows = new int[length];
        Arrays.fill(rows, NO_ROW);
        return rows;
    }

    int of(int row) {
        return first[row];
    }

    /** For each group, the least of its rows' values. */
    long[] least(long[] values) {
        long[] least = values.clone();
        for (int row = 0; row < first.length; row++) {
            least[first[row]] = Math.min(least[first[row]], values[row]);
        }
        return least;
    }

    private static long hash(long[][] columns, int row) {
        long hash = 0;
        for (long[] column : columns) {
            hash = (hash + column[row]) * 0x9e3779b97f4a7c15L;
            hash ^= hash >>> 32;
        }
        return hash;
    }

    private static boolean agree(long[][] columns, int row, int other) {
        for (long[] column : columns) {
            if (column[row] != column[other]) {
                return false;
            }
        }
        return true;
    }
}
