/**
 * Gives a real process a network link with a delay and a rate, from inside the process and with no privilege.
 *
 * <p>Each node or member has one {@link granary.testbed.link.EmulatedLink}, which all its connections share. It lies between
 * TLS and the sockets, so handshakes and record overheads pass through it too. What is sent waits for its turn at the sender's
 * rate, is held for the delay, crosses the real loopback socket, and waits for its turn at the receiver's rate. Every queue
 * on that way is bounded, so a slow link anywhere fills the sender's real outbox, as TCP would.
 *
 * <p>It loses no packets and has no slow start. Opening and closing a socket are not delayed.
 */
@NullMarked
package granary.testbed.link;

import org.jspecify.annotations.NullMarked;
