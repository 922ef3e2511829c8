/**
 * The rule by which a payment key is used once. {@code ClaimRules} applies it, against the {@code KeyWindow} of the keys
 * that were used of late, and appends each use to its member's log.
 */
@NullMarked
package granary.execution.ledger.keys;

import org.jspecify.annotations.NullMarked;
