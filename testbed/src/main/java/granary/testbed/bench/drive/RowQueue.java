package granary.testbed.bench.drive;

/** Row numbers, first in and first out, without a box for each. */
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

    boolean isEmpty() {
        return size == 0;
    }
}
