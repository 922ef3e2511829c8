/**
 * How one layer learns from another without believing any one node of it. These are parts of a machine: they run on its
 * thread, and it hands them the messages that are theirs.
 */
@NullMarked
package granary.protocol.follow;

import org.jspecify.annotations.NullMarked;
