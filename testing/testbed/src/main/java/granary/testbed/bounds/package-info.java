/**
 * Fills every bound of a node at once, on real processes. {@link granary.testbed.bounds.BoundsTrial} runs the network and
 * judges it, and the other classes are the hostile members, the honest ones and the measurements.
 */
@NullMarked
package granary.testbed.bounds;

import org.jspecify.annotations.NullMarked;
