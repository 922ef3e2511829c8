/**
 * The Merkle trees over each block's results and entries, and the frontier of the tree over all blocks. Receipts and
 * statements are paths through these trees. A {@code LedgerHead} is all that an attestation commits to.
 */
@NullMarked
package granary.execution.ledger.history;

import org.jspecify.annotations.NullMarked;
