package granary.execution.ledger.dedup;

import java.util.ArrayList;
import java.util.List;

/**
 * An insert-only hash table of rows of longs, whose first two to four words are the key. Rows are appended to small
 * pages, so growing copies only the four-byte slots that point at them, and leaves little room unused.
 */
final class LongHashTable {
    static final int ABSENT = -1;

    private static final int PAGE_ROWS = 128;

    /** The collector gives a larger array whole regions, which can double what it takes. */
    private static final int PAGE_SLOTS = 1 << 16;

    private final KeyedHash keyedHash;
    private final int keyWords;
    private final int rowWords;
    private final List<long[]> pages = new ArrayList<>();

    /**
     * Each slot is zero, or holds a row's number plus one in its low bits. The bits that are left hold more of the
     * key's hash, so that a search seldom has to look at a row that is not the one it wants.
     */
    private int[][] slots = new int[1][8];

    private int mask = 7;

    private int rows;
    private int indexedRows;

    LongHashTable(KeyedHash keyedHash, int keyWords, int rowWords) {
        this.keyedHash = keyedHash;
        this.keyWords = keyWords;
        this.rowWords = rowWords;
    }

    /** Returns the row with this key, or {@link #ABSENT}. Words that the table's keys do not have must be zero. */
    int find(long a, long b, long c, long d) {
        if (rows == 0) {
            return ABSENT;
        }
        int hash = (int) keyedHash.of(a, b, c, d);
        for (int slot = hash & mask; slotAt(slot) != 0; slot = (slot + 1) & mask) {
            int row = (slotAt(slot) & mask) - 1;
            if (((slotAt(slot) ^ hash) & ~mask) == 0 && hasKey(row, a, b, c, d)) {
                return row;
            }
        }
        return ABSENT;
    }

    /** Returns the number of the slot at which a search for this key begins. */
    int homeOf(long a, long b, long c, long d) {
        return (int) keyedHash.of(a, b, c, d) & mask;
    }

    /** Adds a row whose key is new. No search may be made until {@link #index} has been called. */
    void append(long... row) {
        append(row, 0);
    }

    /** Makes slots for the rows that were appended. A table that is being loaded thus grows only once. */
    void index() {
        int before = mask;
        while (3L * (rows - 1) >= 2L * (mask + 1)) {
            mask = 2 * mask + 1;
        }
        if (mask != before) {
            slots = new int[mask / PAGE_SLOTS + 1][Math.min(mask + 1, PAGE_SLOTS)];
            indexedRows = 0;
        }
        while (indexedRows < rows) {
            point(indexedRows++);
        }
    }

    /** Returns the larger of the two tables, with the other's rows appended. They have no key in common. */
    LongHashTable join(LongHashTable other) {
        if (other.rows > rows) {
            return other.join(this);
        }
        for (int row = 0; row < other.rows; row++) {
            append(other.pages.get(row / PAGE_ROWS), row % PAGE_ROWS * rowWords);
        }
        return this;
    }

    long word(int row, int column) {
        return pages.get(row / PAGE_ROWS)[row % PAGE_ROWS * rowWords + column];
    }

    int rows() {
        return rows;
    }

    int slotAt(int slot) {
        return slots[slot / PAGE_SLOTS][slot % PAGE_SLOTS];
    }

    private void append(long[] words, int start) {
        if (rows % PAGE_ROWS == 0) {
            pages.add(new long[PAGE_ROWS * rowWords]);
        }
        System.arraycopy(words, start, pages.getLast(), rows++ % PAGE_ROWS * rowWords, rowWords);
    }

    private boolean hasKey(int row, long a, long b, long c, long d) {
        return word(row, 0) == a && word(row, 1) == b && keyWord(row, 2) == c && keyWord(row, 3) == d;
    }

    private long keyWord(int row, int column) {
        return column < keyWords ? word(row, column) : 0;
    }

    private void point(int row) {
        int hash = (int) keyedHash.of(word(row, 0), word(row, 1), keyWord(row, 2), keyWord(row, 3));
        int slot = hash & mask;
        while (slotAt(slot) != 0) {
            slot = (slot + 1) & mask;
        }
        slots[slot / PAGE_SLOTS][slot % PAGE_SLOTS] = (hash & ~mask) | (row + 1);
    }
}
