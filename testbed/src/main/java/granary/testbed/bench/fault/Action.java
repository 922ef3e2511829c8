package granary.testbed.bench.fault;

/** What a fault does to a node. */
public sealed interface Action permits Mishap, Lying {
    /** As the faults file spells it. */
    String word();
}
