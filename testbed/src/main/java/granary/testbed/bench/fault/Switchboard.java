package granary.testbed.bench.fault;

import granary.protocol.genesis.NodeId;
import java.util.SortedSet;

/** Reaches the switches inside nodes that the testbed launched. Called from many threads, but by one for each node. */
public interface Switchboard {
    /** Leaves exactly these switches on: {@code isolate}, and each lie's {@link Lie#switchName}. */
    void set(NodeId node, SortedSet<String> switches);
}
