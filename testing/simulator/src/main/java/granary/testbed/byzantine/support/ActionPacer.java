package granary.testbed.byzantine.support;

import java.util.random.RandomGenerator;

/** Turns rates into whole numbers of actions for each tick. */
public final class ActionPacer {
    private long beforeMicros;
    private long effortMicros;

    /** Liars that share a rate begin at different points of it, or they would all act in the same tick. */
    public ActionPacer(RandomGenerator random) {
        effortMicros = random.nextLong(1L << 30);
    }

    /** One tick has passed, in which this liar did its part of the work that so many share. */
    public void advance(AdversaryContext context, long sharers) {
        beforeMicros = effortMicros;
        effortMicros += context.share(InterceptorChain.TICK_MILLIS * 1000) / Math.max(1, sharers);
    }

    /** Does the deed as often as fell due in the last tick, at so many in each period. */
    public void repeat(long times, long periodMillis, Runnable deed) {
        long periodMicros = 1000 * periodMillis;
        for (long due = effortMicros * times / periodMicros - beforeMicros * times / periodMicros; due > 0; due--) {
            deed.run();
        }
    }
}
