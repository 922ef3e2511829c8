package granary.testbed.bench.fault;

/** A node or a member, which is kept in the state that its open faults add up to. For one thread. */
public interface Faultable {
    void begin(FaultAction action);

    void end(FaultAction action);
}
