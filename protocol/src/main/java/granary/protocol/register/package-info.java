/**
 * The part of the state that is not a plain founding account: assets, holds, opened accounts, and founding accounts that
 * have outgrown their row. It is a binary Merkle trie, in which a record lies on the way that the hash of its key spells
 * out, as high as it can while being alone. An empty subtree hashes to zeros, one with a single record to that record's
 * leaf, and any other to the join of its halves.
 */
@NullMarked
package granary.protocol.register;

import org.jspecify.annotations.NullMarked;
