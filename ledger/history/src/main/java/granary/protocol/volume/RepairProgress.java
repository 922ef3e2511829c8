package granary.protocol.volume;

import granary.protocol.port.Host;
import granary.protocol.port.Monitor;

/** Tells the operator how many files of history a node lacks, and when it will have them all. */
public final class RepairProgress {
    private final Monitor monitor;
    private final String what;
    private final TimeToFinish time;
    private long missing;

    /** Takes the name of the unit, in the plural. A node has one of these objects, since it sets the gauges. */
    public RepairProgress(Host host, String what) {
        this.what = what;
        monitor = host.monitor();
        time = new TimeToFinish(host.clock());
    }

    /** Call this whenever the number that are missing may have changed. */
    public void update(long nowMissing) {
        update(nowMissing, nowMissing);
    }

    /** Does the same with the work that is left in a finer unit, so that there is an estimate before the first file is done. */
    public void update(long nowMissing, long workLeft) {
        missing = nowMissing;
        time.update(Math.max(nowMissing, workLeft));
        monitor.gauge("files_missing", missing);
        monitor.gauge("repair_millis_left", time.millis().orElse(0));
    }

    /** Returns words for a status, such as "lacks 12 packs, about 3 minutes to go". */
    public String describe() {
        return "lacks " + missing + (missing == 1 ? " of its " : " ") + what + ", " + time.inWords();
    }
}
