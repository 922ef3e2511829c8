package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;

/**
 * A sum of multiples of points, by Pippenger's method, with one window of the weights' bits in each lane.
 *
 * <p>A lane adds its points to one running sum, those with the largest digits first, and takes a snapshot each time the
 * digits drop by one. A point with digit d is then in d snapshots, so the snapshots add up to the window's share. Every
 * lane is busy at every step, however unevenly the digits fall, and no bucket is ever read back.
 */
final class WeightedSum {
    private static final int MIN_WIDTH = 3;
    private static final int MAX_WIDTH = 8;

    /** What taking and adding a snapshot costs, in additions of a term. */
    private static final int SNAPSHOT_COST = 2;

    private final Terms terms;
    private final int width;
    private final int windows;
    private final Buckets[] buckets = new Buckets[LANES];
    private final int[] nextSnapshot = new int[LANES];
    private final int[] snapshots;
    private final int[] shares;
    private final Points running = new Points();
    private final Points loaded = new Points();
    private final Addends addends = new Addends();

    WeightedSum(Terms terms, int width) {
        this.terms = terms;
        this.width = width;
        windows = Math.ceilDiv(terms.longCount() == 0 ? Weight.HALF_BITS : 2 * Weight.HALF_BITS, width);
        for (int lane = 0; lane < LANES; lane++) {
            buckets[lane] = new Buckets(terms, width);
        }
        snapshots = new int[Buckets.largestDigit(width) * LANES * Points.INTS];
        shares = new int[(windows + LANES) * Points.INTS];
    }

    /** Wide windows are fewer, but each has more snapshots. */
    static int cheapestWidth(Terms terms) {
        int longCount = terms.longCount();
        int cheapest = MIN_WIDTH;
        for (int width = MIN_WIDTH + 1; width <= MAX_WIDTH; width++) {
            if (cost(terms.count(), longCount, width) < cost(terms.count(), longCount, cheapest)) {
                cheapest = width;
            }
        }
        return cheapest;
    }

    private static int cost(int count, int longCount, int width) {
        int perPass = SNAPSHOT_COST * Buckets.largestDigit(width);
        int shortPasses = Math.ceilDiv(Weight.HALF_BITS, width * LANES);
        int longPasses = longCount == 0 ? 0 : Math.ceilDiv(2 * Weight.HALF_BITS, width * LANES) - shortPasses;
        return shortPasses * (count + perPass) + longPasses * (longCount + perPass);
    }

    /** Whether eight times the sum is the identity. */
    boolean vanishes() {
        for (int first = 0; first < windows; first += LANES) {
            takeSnapshots(first);
            addSnapshots(first);
        }
        running.clear();
        for (int window = windows - 1; window >= 0; window--) {
            loaded.load(0, shares, window);
            running.add(loaded);
            running.timesTwoToThe(window > 0 ? width : 3);
        }
        return running.isIdentity(0);
    }

    private void takeSnapshots(int firstWindow) {
        int steps = 0;
        for (int lane = 0; lane < LANES; lane++) {
            buckets[lane].sort(firstWindow + lane);
            nextSnapshot[lane] = Buckets.largestDigit(width);
            steps = Math.max(steps, buckets[lane].atLeast(1));
        }
        running.clear();
        for (int step = 0; step < steps; step++) {
            prepare(step);
            running.add(addends);
        }
        prepare(steps);
    }

    private void prepare(int step) {
        for (int lane = 0; lane < LANES; lane++) {
            while (nextSnapshot[lane] > 0 && buckets[lane].atLeast(nextSnapshot[lane]) == step) {
                running.save(lane, snapshots, --nextSnapshot[lane] * LANES + lane);
            }
            addends.load(lane, terms.table(), buckets[lane].choice(step));
        }
    }

    private void addSnapshots(int firstWindow) {
        running.clear();
        for (int snapshot = 0; snapshot < Buckets.largestDigit(width); snapshot++) {
            for (int lane = 0; lane < LANES; lane++) {
                loaded.load(lane, snapshots, snapshot * LANES + lane);
            }
            running.add(loaded);
        }
        for (int lane = 0; lane < LANES; lane++) {
            running.save(lane, shares, firstWindow + lane);
        }
    }
}
