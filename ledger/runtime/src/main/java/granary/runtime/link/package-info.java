/**
 * Authenticated links: one TCP connection for each pair of nodes, and one from each client to each node that it uses.
 *
 * <p>Both ends prove, in TLS 1.3, a key that a key in genesis has vouched for, and name the network as their application protocol. After that,
 * each message is a frame: four bytes of length, then its wire encoding. A frame of one byte is a signal about the link itself,
 * by which the ends show that they live, and a node has others test its address.
 *
 * <p>Any peer may be Byzantine. Handshakes, connections, frames and queues are all bounded, and peers take turns on the
 * thread. All of one node's or client's links are confined to its one event loop.
 */
@NullMarked
package granary.runtime.link;

import org.jspecify.annotations.NullMarked;
