/**
 * The ports: the interfaces through which a layer's state machine does all its input and output. The runtime puts real
 * clocks, sockets, disks and threads behind these ports, and the simulator puts seeded ones.
 *
 * <p>A machine runs on one thread. Every callback comes on that thread, as an event of its own, and never from inside
 * the call that asked for it. After a crash none comes at all.
 */
@NullMarked
package granary.protocol.port;

import org.jspecify.annotations.NullMarked;
