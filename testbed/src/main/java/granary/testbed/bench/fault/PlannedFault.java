package granary.testbed.bench.fault;

/** One line of a faults file. */
public record PlannedFault(long atMillis, Action action, Target target, long durationMillis) {
    public long endMillis() {
        return atMillis + durationMillis;
    }

    /** Whether it is done from inside the node, which only a node started by the testbed allows. */
    public boolean needsSwitchboard() {
        return action == Mishap.ISOLATE || !(action instanceof Mishap);
    }
}
