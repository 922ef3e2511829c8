package granary.testbed.bench.measure;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Microseconds from a run's time 0. */
public record RunClock(long zeroNanos) {
    public static RunClock startingNow() {
        return new RunClock(System.nanoTime());
    }

    /** By the wall clock as it stands now. Setting that clock later changes nothing. */
    public static RunClock startingAt(Instant zero) {
        return new RunClock(
                System.nanoTime() + Duration.between(Instant.now(), zero).toNanos());
    }

    public long micros() {
        return (System.nanoTime() - zeroNanos) / 1000;
    }

    public void sleepUntil(long atMicros) {
        for (long left = atMicros - micros(); left > 0; left = atMicros - micros()) {
            LockSupport.parkNanos(left * 1000);
        }
    }
}
