/**
 * Proofs that a list of entries is complete. A member's feed rests on its entries being numbered without a gap, and on
 * its book saying how many there are. An account's statement rests on each entry holding the hash of the one before, so
 * only the end of the chain needs a path to a seal.
 */
@NullMarked
package granary.protocol.statement;

import org.jspecify.annotations.NullMarked;
