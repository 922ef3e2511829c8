package granary.testbed.bench.fault;

import java.util.SortedSet;

/** What can be done to one node from outside. Each call returns once it is done. */
public interface NodeControls {
    void kill();

    void start();

    void pause();

    void resume();

    void emptyDisk();

    void restoreOlderDisk();

    void setSwitches(SortedSet<String> switches);
}
