/**
 * The messages between nodes and clients, with one family for each subprotocol. Any message may be lost, so whoever
 * needs an answer asks again. The link proves who sent a message, and nothing about what it says.
 */
@NullMarked
package granary.protocol.message;

import org.jspecify.annotations.NullMarked;
