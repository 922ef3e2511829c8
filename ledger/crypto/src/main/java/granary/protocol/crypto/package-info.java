/** SHA-256, Merkle trees, and the one signature rule that every node and client applies. */
@NullMarked
package granary.protocol.crypto;

import org.jspecify.annotations.NullMarked;
