/**
 * The network's membership, its quorum thresholds and parameters, and the way every signature is bound to the network.
 */
@NullMarked
package granary.protocol.genesis;

import org.jspecify.annotations.NullMarked;
