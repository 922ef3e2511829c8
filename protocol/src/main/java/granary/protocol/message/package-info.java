/**
 * Everything that travels between nodes and clients, one family for each conversation. Any message may be lost, so
 * whoever needs an answer asks again. The link proves who sent a message, and nothing about what it says.
 */
@NullMarked
package granary.protocol.message;

import org.jspecify.annotations.NullMarked;
