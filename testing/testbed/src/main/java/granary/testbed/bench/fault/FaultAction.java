package granary.testbed.bench.fault;

/** What a fault does to a node or a member. */
public sealed interface FaultAction permits NodeFault, LieFault, LinkFault {
    /** As the faults file spells it. */
    String word();
}
