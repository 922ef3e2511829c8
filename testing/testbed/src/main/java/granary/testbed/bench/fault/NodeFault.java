package granary.testbed.bench.fault;

import java.util.Locale;

/** What can happen to an honest node. */
public enum NodeFault implements FaultAction {
    KILL,
    WIPE,
    ROLLBACK,
    PAUSE,
    ISOLATE,
    /** A charter gives the seat to a new node with an empty disk. It takes as long as it takes, whatever the fault's duration. */
    REPLACE;

    @Override
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
