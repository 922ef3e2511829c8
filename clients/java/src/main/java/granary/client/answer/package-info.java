/**
 * What the client gives its callers: the outcome of a transaction, and verified readings of the ledger's state, each
 * with a proof that others can check.
 */
@NullMarked
package granary.client.answer;

import org.jspecify.annotations.NullMarked;
