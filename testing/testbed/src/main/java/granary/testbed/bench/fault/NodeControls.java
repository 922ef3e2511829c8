package granary.testbed.bench.fault;

import java.util.List;
import java.util.SortedSet;

/** What can be done to one node from outside. Each call returns once it is done. */
public interface NodeControls {
    void kill();

    void start();

    void pause();

    void resume();

    void emptyDisk();

    void restoreOlderDisk();

    /** Only begins the replacement, so that other faults can strike meanwhile. */
    void replace();

    void setSwitches(SortedSet<String> switches);

    /** Takes all the faults that are open. It works on a node that is paused or down too. */
    void setLink(List<FaultAction> open);
}
