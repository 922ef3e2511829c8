/** Serving the finalized chain to those who follow it. Orderers and executors both keep the chain, and both serve it. */
@NullMarked
package granary.protocol.follow.serve;

import org.jspecify.annotations.NullMarked;
