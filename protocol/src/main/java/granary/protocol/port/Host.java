package granary.protocol.port;

import java.util.random.RandomGenerator;

/**
 * The ports of one node or client, for one life of it. A node has a {@link Disk} as well. The randomness is new in each
 * life and unpredictable to peers, though seeded in the simulator.
 */
public record Host(Clock clock, Network network, Workers workers, Monitor monitor, RandomGenerator random) {}
