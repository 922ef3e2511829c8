/**
 * Draws everything that members do beyond plain transfers, for the simulator and the benchmark alike. Nothing here judges
 * an outcome: traders act on what they last heard, and so race each other and are refused as real ones are.
 */
@NullMarked
package granary.testbed.trade;

import org.jspecify.annotations.NullMarked;
