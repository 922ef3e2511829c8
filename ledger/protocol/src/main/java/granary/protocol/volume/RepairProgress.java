package granary.protocol.volume;

import granary.protocol.port.Host;
import java.util.OptionalLong;

/** Tells the operator how much history a node lacks, and estimates from the recent pace of repair when it will have it all. */
public final class RepairProgress {
    /** The pace is that of the last one or two periods of this length. */
    private static final long PERIOD_MILLIS = 300_000;

    private record Sample(long millis, long repaired) {}

    private final Host host;
    private final String what;
    private long missing;
    private long repaired;
    private Sample older = new Sample(0, 0);
    private Sample newer = older;

    /** Takes the name of the unit, in the plural. A node has one of these objects, since it sets the gauges. */
    public RepairProgress(Host host, String what) {
        this.host = host;
        this.what = what;
    }

    /** Call this whenever the number that are missing may have changed. */
    public void update(long nowMissing) {
        long nowMillis = host.clock().steadyMillis();
        repaired += Math.max(0, missing - nowMissing);
        if (missing == 0 || nowMillis - newer.millis() >= PERIOD_MILLIS) {
            var sample = new Sample(nowMillis, repaired);
            older = missing == 0 ? sample : newer;
            newer = sample;
        }
        missing = nowMissing;
        host.monitor().gauge("files_missing", missing);
        host.monitor().gauge("repair_millis_left", millisLeft().orElse(0));
    }

    /** Returns words for a status, such as "lacks 12 packs, about 3 minutes to go". */
    public String describe() {
        OptionalLong left = millisLeft();
        return "lacks " + missing + (missing == 1 ? " of its " : " ") + what
                + (left.isPresent()
                        ? ", about " + inWords(Math.ceilDiv(left.getAsLong(), 1000)) + " to go"
                        : ", time to go not yet known");
    }

    private OptionalLong millisLeft() {
        long done = repaired - older.repaired();
        return done == 0
                ? OptionalLong.empty()
                : OptionalLong.of(missing * (host.clock().steadyMillis() - older.millis()) / done);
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
