package granary.protocol.curve;

import static granary.protocol.curve.Field.LANES;
import static granary.protocol.curve.PippengerBuckets.MAX_WIDTH;

/**
 * Computes a multi-scalar multiplication by Pippenger's method, with one window of the weights' bits in each vector
 * lane.
 *
 * <p>A lane adds its points to one running sum, those with the largest digits first, and takes a snapshot each time the
 * digits drop by one. A point with digit d is then in d snapshots, so the snapshots add up to the window's share. Every
 * lane is busy at every step, however unevenly the digits fall, and no bucket is ever read back.
 */
final class WeightedSum {
    private static final int MIN_WIDTH = 3;

    /** What taking and adding a snapshot costs, in additions of a term. */
    private static final int SNAPSHOT_COST = 2;

    private final SumTerms terms;
    private final int[] digits;
    private final PippengerBuckets[] buckets = new PippengerBuckets[LANES];
    private final int[] nextSnapshot = new int[LANES];
    private final int[] dueSteps = new int[LANES];
    private final int[] choices;
    private final double[] snapshots = new double[PippengerBuckets.largestDigit(MAX_WIDTH) * LANES * Points.WORDS];
    private final double[] shares = new double[(2 * Weight.HALF_BITS / MIN_WIDTH + LANES) * Points.WORDS];
    private final Points running = new Points();
    private final Points loaded = new Points();
    private final Addends addends = new Addends();

    WeightedSum(SumTerms terms, int capacity) {
        this.terms = terms;
        digits = new int[capacity];
        choices = new int[capacity * LANES];
        for (int lane = 0; lane < LANES; lane++) {
            buckets[lane] = new PippengerBuckets(choices, lane);
        }
    }

    /** Whether eight times the sum of the terms, as they are now, is the identity. */
    boolean vanishes() {
        int width = cheapestWidth(terms.weights());
        int windows = Math.ceilDiv(terms.weights().longCount() == 0 ? Weight.HALF_BITS : 2 * Weight.HALF_BITS, width);
        for (int first = 0; first < windows; first += LANES) {
            takeSnapshots(first, width);
            addSnapshots(first, width);
        }
        // Only lane 0 counts from here on.
        running.clear();
        for (int window = windows - 1; window >= 0; window--) {
            loaded.load(shares, window);
            running.add(loaded);
            running.timesTwoToThe(window > 0 ? width : 3);
        }
        return running.isIdentity(0);
    }

    /** Wide windows are fewer, but each has more snapshots. */
    private static int cheapestWidth(Weights weights) {
        int cheapest = MIN_WIDTH;
        for (int width = MIN_WIDTH + 1; width <= MAX_WIDTH; width++) {
            if (cost(weights, width) < cost(weights, cheapest)) {
                cheapest = width;
            }
        }
        return cheapest;
    }

    private static int cost(Weights weights, int width) {
        int perPass = SNAPSHOT_COST * PippengerBuckets.largestDigit(width);
        int shortPasses = Math.ceilDiv(Weight.HALF_BITS, width * LANES);
        int longPasses = weights.longCount() == 0 ? 0 : Math.ceilDiv(2 * Weight.HALF_BITS, width * LANES) - shortPasses;
        return shortPasses * (weights.count() + perPass) + longPasses * (weights.longCount() + perPass);
    }

    private void takeSnapshots(int firstWindow, int width) {
        Weights weights = terms.weights();
        int steps = 0;
        for (int lane = 0; lane < LANES; lane++) {
            weights.digits(firstWindow + lane, width, digits);
            buckets[lane].sort(digits, weights.firstIn(firstWindow + lane, width), weights.count(), width);
            nextSnapshot[lane] = PippengerBuckets.largestDigit(width);
            dueSteps[lane] = buckets[lane].atLeast(nextSnapshot[lane]);
            steps = Math.max(steps, buckets[lane].atLeast(1));
        }
        for (PippengerBuckets ofLane : buckets) {
            ofLane.idleUntil(steps);
        }
        running.clear();
        int due = 0;
        for (int step = 0; step < steps; step++) {
            due = step == due ? saveSnapshotsAt(step) : due;
            addends.load(terms.table(), choices, step * LANES);
            running.add(addends);
        }
        saveSnapshotsAt(steps);
    }

    /** Returns the next step at which a lane has a snapshot to take. */
    private int saveSnapshotsAt(int step) {
        int next = Integer.MAX_VALUE;
        for (int lane = 0; lane < LANES; lane++) {
            while (dueSteps[lane] == step) {
                running.save(lane, snapshots, --nextSnapshot[lane] * LANES + lane);
                dueSteps[lane] =
                        nextSnapshot[lane] == 0 ? Integer.MAX_VALUE : buckets[lane].atLeast(nextSnapshot[lane]);
            }
            next = Math.min(next, dueSteps[lane]);
        }
        return next;
    }

    private void addSnapshots(int firstWindow, int width) {
        running.clear();
        for (int snapshot = 0; snapshot < PippengerBuckets.largestDigit(width); snapshot++) {
            loaded.load(snapshots, snapshot * LANES);
            running.add(loaded);
        }
        for (int lane = 0; lane < LANES; lane++) {
            running.save(lane, shares, firstWindow + lane);
        }
    }
}
