/**
 * Following the finalized chain and fetching pieces from another layer, without trusting any one of its nodes. These
 * classes are components of a node's state machine: they run on its thread, and it routes their messages to them.
 */
@NullMarked
package granary.protocol.follow;

import org.jspecify.annotations.NullMarked;
