/** Who is in the network, what its thresholds are, and how every signature is tied to it. */
@NullMarked
package granary.protocol.genesis;

import org.jspecify.annotations.NullMarked;
