package granary.storage.repair;

import granary.protocol.limit.TokenBucket;
import granary.protocol.port.Clock;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Limits the rate of repair for gaps, which are pieces that this node never signed for. Nobody depends on those, and
 * they are mostly missed when the ledger is already under strain: this node has just started cold, perhaps with many
 * others, or Byzantine dispersers are sending to a bare quorum. So repair starts after a delay, which is longer on a crowded machine, ramps up, and then goes
 * just fast enough to finish in about half a minute.
 *
 * <p>A rate set by the backlog alone would settle at the rate at which gaps appear, and never finish. So recent gaps
 * count too, filled or not, and the ramp does not start again while they keep coming.
 */
final class GapFillPacer {
    /** The lowest rate at which a node rebuilds pieces that it never had. */
    private static final long LEAST_PER_SECOND = 4;
    /**
     * All repairing nodes together may always fill this many gaps a second, which costs the ledger little. A node that
     * was away alone is complete again in seconds.
     */
    private static final long SHARED_PER_SECOND = 80;

    /** The shortest wait before the first piece that the node never had is rebuilt. */
    private static final long LEAST_QUIET_MILLIS = 4000;
    /** How often a waiting node looks again, since its rate may have risen or its machine have room. */
    private static final long RECHECK_MILLIS = 1000;
    /** Gaps wait for a crowded machine this long at most, since it may stay crowded for good. */
    private static final long MOST_CROWDED_MILLIS = 30_000;

    /** The time in which a node aims to rebuild all the pieces that it never had. */
    private static final long FINISH_SECONDS = 30;
    /** A wait for a crowded machine counts towards that time, down to this. The node is then ready about when its old promises end. */
    private static final long LEAST_FINISH_SECONDS = 4;
    /** The burst that the rate allows, as a time at that rate. */
    private static final long BURST_MILLIS = 250;

    /** The rate doubles this often, for {@link #STEPS} steps. */
    private static final long STEP_MILLIS = 5000;

    /** How many times the rate doubles while it ramps up. */
    private static final int STEPS = 5;

    /**
     * For how many steps newly missing pieces count towards the rate. New gaps count for 45 to 50 s. Filling so many in
     * 30 s outruns a steady stream of them by half.
     */
    private static final int RECENT_STEPS = 10;

    private final Clock clock;
    private final BooleanSupplier isCrowded;
    private final long quietMillis;
    private final TokenBucket bucket;
    private final long[] newGapsByStep = new long[RECENT_STEPS];
    private long step;
    private boolean begun;
    private long sinceMillis;
    private long mostGaps;
    private long crowdedSeconds;

    /** Nodes often miss pieces together, so each starts after a random delay. */
    GapFillPacer(Clock clock, RandomGenerator random, BooleanSupplier isCrowded) {
        this.isCrowded = isCrowded;
        quietMillis = LEAST_QUIET_MILLIS + random.nextLong(STEP_MILLIS);
        this.clock = clock;
        bucket = new TokenBucket(SHARED_PER_SECOND, SHARED_PER_SECOND * BURST_MILLIS / 1000, clock.steadyMillis());
        step = Math.floorDiv(clock.steadyMillis(), STEP_MILLIS);
    }

    void onNewGaps(long count) {
        endIfQuiet();
        forgetOldSteps();
        newGapsByStep[Math.floorMod(step, RECENT_STEPS)] += count;
    }

    /** Returns the wait before more gaps may be filled, given the numbers of gaps and of repairing nodes. */
    long waitMillis(long gaps, long repairers) {
        long nowMillis = clock.steadyMillis();
        if (!begun) {
            begun = true;
            sinceMillis = nowMillis;
        }
        mostGaps = Math.max(mostGaps, gaps);
        if (nowMillis - sinceMillis < quietMillis) {
            return sinceMillis + quietMillis - nowMillis;
        }
        if (nowMillis - sinceMillis < MOST_CROWDED_MILLIS && isCrowded.getAsBoolean()) {
            crowdedSeconds = (nowMillis - sinceMillis) / 1000;
            return RECHECK_MILLIS;
        }
        long halvings = Math.max(0, STEPS - (nowMillis - sinceMillis) / STEP_MILLIS);
        long perSecond = Math.max(
                Math.ceilDiv(mostGaps, Math.max(LEAST_FINISH_SECONDS, FINISH_SECONDS - crowdedSeconds)),
                Math.ceilDiv(recentGaps(), FINISH_SECONDS));
        long least = Math.max(LEAST_PER_SECOND, SHARED_PER_SECOND / repairers);
        bucket.setRateAndBurst(Math.max(least, perSecond >> halvings), BURST_MILLIS, nowMillis);
        return Math.min(bucket.waitMillis(nowMillis), RECHECK_MILLIS);
    }

    void charge(int gaps) {
        bucket.spend(gaps, clock.steadyMillis());
    }

    void allFilled() {
        mostGaps = 0;
        crowdedSeconds = 0;
        endIfQuiet();
    }

    /** Resets the ramp once few gaps appear. A trickle that the least rate can handle does not prevent the reset. */
    private void endIfQuiet() {
        if (mostGaps == 0 && recentGaps() <= LEAST_PER_SECOND * FINISH_SECONDS) {
            begun = false;
        }
    }

    private long recentGaps() {
        forgetOldSteps();
        return Arrays.stream(newGapsByStep).sum();
    }

    private void forgetOldSteps() {
        long current = Math.floorDiv(clock.steadyMillis(), STEP_MILLIS);
        for (long next = Math.max(step, current - RECENT_STEPS) + 1; next <= current; next++) {
            newGapsByStep[Math.floorMod(next, RECENT_STEPS)] = 0;
        }
        step = current;
    }
}
