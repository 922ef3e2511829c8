package granary.execution.ledger;

import java.util.ArrayList;
import java.util.List;

/**
 * A hash table that only grows, of rows of longs whose first two or four words are the key. Rows are appended to small
 * pages, so growing copies only the four-byte slots that point at them, and leaves little room unused.
 */
final class WordTable {
    static final int ABSENT = -1;

    private static final int PAGE_ROWS = 128;

    private final Scatter scatter;
    private final boolean longKeys;
    private final int rowWords;
    private final List<long[]> pages = new ArrayList<>();

    /** Each holds a row's number plus one, or zero. */
    private int[] slots = new int[8];

    private int rows;

    WordTable(Scatter scatter, int keyWords, int rowWords) {
        this.scatter = scatter;
        this.longKeys = keyWords == 4;
        this.rowWords = rowWords;
    }

    /** The row with this key. With keys of two words, the other two are zero. */
    int find(long a, long b, long c, long d) {
        if (rows == 0) {
            return ABSENT;
        }
        for (int slot = home(a, b, c, d); slots[slot] != 0; slot = next(slot)) {
            int row = slots[slot] - 1;
            if (word(row, 0) == a && word(row, 1) == b && (!longKeys || (word(row, 2) == c && word(row, 3) == d))) {
                return row;
            }
        }
        return ABSENT;
    }

    /** The caller knows that the key is new. */
    void add(long... row) {
        if (rows % PAGE_ROWS == 0) {
            pages.add(new long[PAGE_ROWS * rowWords]);
        }
        System.arraycopy(row, 0, pages.getLast(), rows % PAGE_ROWS * rowWords, rowWords);
        if (3L * rows >= 2L * slots.length) {
            slots = new int[2 * slots.length];
            for (int earlier = 0; earlier < rows; earlier++) {
                point(earlier);
            }
        }
        point(rows++);
    }

    long word(int row, int column) {
        return pages.get(row / PAGE_ROWS)[row % PAGE_ROWS * rowWords + column];
    }

    int rows() {
        return rows;
    }

    private void point(int row) {
        int slot = home(word(row, 0), word(row, 1), longKeys ? word(row, 2) : 0, longKeys ? word(row, 3) : 0);
        while (slots[slot] != 0) {
            slot = next(slot);
        }
        slots[slot] = row + 1;
    }

    private int home(long a, long b, long c, long d) {
        return (int) scatter.of(a, b, c, d) & (slots.length - 1);
    }

    private int next(int slot) {
        return (slot + 1) & (slots.length - 1);
    }
}
