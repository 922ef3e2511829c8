/** The commands that get proofs from the ledger, and those that check them with no network. */
@NullMarked
package granary.cli.prove;

import org.jspecify.annotations.NullMarked;
