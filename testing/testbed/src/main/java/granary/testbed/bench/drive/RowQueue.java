package granary.testbed.bench.drive;

/** A first-in, first-out queue of row numbers, which stores them as primitives. */
final class RowQueue {
    private int[] ring = new int[64];
    private int first;
    private int size;

    void add(int row) {
        if (size == ring.length) {
            int[] larger = new int[2 * size];
            System.arraycopy(ring, first, larger, 0, size - first);
            System.arraycopy(ring, 0, larger, size - first, first);
            ring = larger;
            first = 0;
        }
        ring[(first + size++) % ring.length] = row;
    }

    int remove() {
        int row = ring[first];
        first = (first + 1) % ring.length;
        size--;
        return row;
    }

    int size() {
        return size;
    }

    boolean isEmpty() {
        return size == 0;
    }
}
