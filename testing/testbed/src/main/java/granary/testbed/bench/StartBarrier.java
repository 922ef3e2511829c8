package granary.testbed.bench;

import granary.testbed.bench.load.MemberShare;
import granary.testbed.bench.measure.RunClock;
import java.time.Instant;
import java.util.concurrent.TimeoutException;

/**
 * How several load machines start together with nothing in common but the time. Each reads the balances and soon warms
 * up, since nobody can say how long cold nodes will take. Each has undone its warm-up before any asks for the height
 * at which the run starts. One that misses a step gives up, so a record never rests on a step that was missed.
 */
public record StartBarrier(MemberShare share, Instant zero) {
    static final long METER_MICROS = -7_000_000;
    static final long QUIET_FROM_MICROS = -3_000_000;
    static final long MARK_MICROS = -2_500_000;

    /** A step counts as done in time only if this much is to spare. Merging refuses clocks that differ by more. */
    static final long MAX_SKEW_MICROS = 500_000;

    static void require(String step, RunClock clock, long deadlineMicros) throws TimeoutException {
        long lateMicros = clock.micros() - deadlineMicros;
        if (lateMicros > 0) {
            throw new TimeoutException("%s ended %,d ms too late for --start-at".formatted(step, lateMicros / 1000));
        }
    }
}
