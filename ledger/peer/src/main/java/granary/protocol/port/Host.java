package granary.protocol.port;

import java.util.random.RandomGenerator;

/**
 * The clock, network, worker threads, metrics, randomness and membership that the state machine of a node or client is given for
 * one run, or incarnation. A node has a {@link Disk} as well. The randomness is new in each incarnation and
 * unpredictable to peers, though seeded in the simulator.
 */
public record Host(
        Clock clock, Network network, Workers workers, Monitor monitor, RandomGenerator random, Membership membership) {
    public Host with(Network other) {
        return new Host(clock, other, workers, monitor, random, membership);
    }

    public Host with(Workers other) {
        return new Host(clock, network, other, monitor, random, membership);
    }

    public Host with(Membership other) {
        return new Host(clock, network, workers, monitor, random, other);
    }

    public Host with(Monitor other) {
        return new Host(clock, network, workers, other, random, membership);
    }
}
