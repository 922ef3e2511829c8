/**
 * The deterministic simulator. It runs the same machines as production, behind seeded clocks, links, disks and workers,
 * all on one thread. One seed gives one run, on any machine.
 *
 * <p>{@link granary.testbed.sim.SimWorld} is the kernel, and knows nothing of what its machines do. It takes every liberty
 * that {@code granary.protocol.port} allows, so that a machine which relies on more than the ports promise fails here.
 */
@NullMarked
package granary.testbed.sim;

import org.jspecify.annotations.NullMarked;
