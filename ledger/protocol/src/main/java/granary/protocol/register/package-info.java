/**
 * The ledger's state: accounts, assets, holds, and each member's book and catalogue. The records fill the slots of one
 * Merkle tree without gaps, in the order in which they were added. Each leaf also names the next higher key, so a
 * single leaf proves a record or its absence, and nobody can lengthen a path by the choice of a key.
 */
@NullMarked
package granary.protocol.register;

import org.jspecify.annotations.NullMarked;
