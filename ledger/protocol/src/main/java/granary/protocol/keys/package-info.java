/**
 * Payment keys, by which the ledger itself sees to it that a payment is made once. A transaction may carry a member's
 * {@link granary.protocol.keys.Claim} on some keys. The payer vouches for history up to a ledger time, and the executors
 * check the time since.
 */
@NullMarked
package granary.protocol.keys;

import org.jspecify.annotations.NullMarked;
