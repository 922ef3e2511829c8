/**
 * What a node takes from a damaged database into its next one.
 *
 * <p>A database with a hole cannot say what its node has voted or promised, so none of that is believed. Pieces and blocks are
 * different: their hashes prove them, whatever else is lost, and all other history can be computed from them. So every one that
 * is still sound is kept, and damage loses history only if it strikes the same piece or block on too many nodes.
 */
@NullMarked
package granary.protocol.salvage;

import org.jspecify.annotations.NullMarked;
