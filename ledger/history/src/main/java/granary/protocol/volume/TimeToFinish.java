package granary.protocol.volume;

import granary.protocol.port.Clock;
import java.util.OptionalLong;

/** Estimates from its recent pace when some work will be done. */
public final class TimeToFinish {
    /** The pace is that of the last one or two periods of this length. */
    private static final long PERIOD_MILLIS = 300_000;

    private record Sample(long millis, long done) {}

    private final Clock clock;
    private long left;
    private long done;
    private Sample older = new Sample(0, 0);
    private Sample newer = older;

    public TimeToFinish(Clock clock) {
        this.clock = clock;
    }

    /** Call this whenever the work that is left, in any one unit, may have changed. */
    public void update(long nowLeft) {
        long nowMillis = clock.steadyMillis();
        done += Math.max(0, left - nowLeft);
        if (left == 0 || nowMillis - newer.millis() >= PERIOD_MILLIS) {
            var sample = new Sample(nowMillis, done);
            older = left == 0 ? sample : newer;
            newer = sample;
        }
        left = nowLeft;
    }

    /** Is empty until some of the work has been done. */
    public OptionalLong millis() {
        long recent = done - older.done();
        return recent == 0
                ? OptionalLong.empty()
                : OptionalLong.of(left * (clock.steadyMillis() - older.millis()) / recent);
    }

    /** Returns words for a status, such as "about 3 minutes to go". */
    public String inWords() {
        OptionalLong millis = millis();
        return millis.isPresent()
                ? "about " + inWords(Math.ceilDiv(millis.getAsLong(), 1000)) + " to go"
                : "time to go not yet known";
    }

    private static String inWords(long seconds) {
        if (seconds < 2 * 60) {
            return Math.max(2, seconds) + " seconds";
        }
        if (seconds < 2 * 3600) {
            return seconds / 60 + " minutes";
        }
        return seconds < 2 * 86_400 ? seconds / 3600 + " hours" : seconds / 86_400 + " days";
    }
}
