/**
 * Times an orderer that has lost its disk as it refills a long chain. A day's transfers can be run in under an hour, but
 * its blocks cannot, since they come at the same rate whatever the load. So this chain is generated.
 */
@NullMarked
package granary.testbed.refill;

import org.jspecify.annotations.NullMarked;
