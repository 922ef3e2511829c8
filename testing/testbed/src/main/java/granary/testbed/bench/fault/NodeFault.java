package granary.testbed.bench.fault;

import java.util.Locale;

/** What can happen to an honest node. */
public enum NodeFault implements FaultAction {
    KILL,
    WIPE,
    ROLLBACK,
    PAUSE,
    ISOLATE;

    @Override
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
