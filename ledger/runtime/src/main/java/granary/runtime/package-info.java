/**
 * The real clocks, sockets, disks and threads behind the ports that the layers use.
 *
 * <p>{@link granary.runtime.NodeHost} hosts one node and {@link granary.runtime.ClientRuntime} any number of clients. A
 * machine shares one thread with its sockets, so that a message costs one wake-up. Everything that may block or take long
 * happens elsewhere: handshakes, writes to disk, and the machine's tasks.
 *
 * <p>A machine lives until it is closed, its disk fails, or it throws. No event of an ended incarnation reaches the
 * next one.
 */
@NullMarked
package granary.runtime;

import org.jspecify.annotations.NullMarked;
