package granary.protocol.port;

import java.util.random.RandomGenerator;

/**
 * The clock, network, worker threads, metrics and randomness that the state machine of a node or client is given for
 * one run, or incarnation. A node has a {@link Disk} as well. The randomness is new in each incarnation and
 * unpredictable to peers, though seeded in the simulator.
 */
public record Host(Clock clock, Network network, Workers workers, Monitor monitor, RandomGenerator random) {}
