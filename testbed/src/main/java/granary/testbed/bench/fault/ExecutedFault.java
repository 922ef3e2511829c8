package granary.testbed.bench.fault;

import granary.protocol.genesis.NodeId;
import java.util.List;

/** A fault as it really happened: from when it had struck its first node until it had left its last. */
public record ExecutedFault(PlannedFault planned, List<NodeId> nodes, long startMicros, long endMicros) {}
