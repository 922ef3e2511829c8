/**
 * Key logs: each member's append-only lists of the payment keys that it has used. A log is a Merkle tree whose size and
 * frontier are a record in the register, so each page of it verifies alone, and a whole log proves that a key is unused.
 */
@NullMarked
package granary.protocol.keys.log;

import org.jspecify.annotations.NullMarked;
