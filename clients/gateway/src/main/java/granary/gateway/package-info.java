/**
 * A member's HTTP and JSON gateway to the ledger. {@link granary.gateway.Gateway} puts it together from the verifying
 * client, the key logs and the routes, which {@code openapi.json} describes. Its invariants:
 *
 * <ul>
 *   <li>It passes on only what its client has verified, together with the proof.
 *   <li>It signs only within a token's limits, and only after logging for whom.
 *   <li>An Idempotency-Key has one outcome, through all the member's gateways: see {@link granary.gateway.keys}.
 *   <li>It shows the ledger only to a caller with a token, unless its operator has opened it.
 *   <li>No read is older than anything that it has shown before, even across a restart.
 *   <li>An outcome that is not known is never reported as a failure.
 *   <li>No caller can take all of its memory, places, connections, look-ups or disk, and all together fit in its heap.
 * </ul>
 */
@NullMarked
package granary.gateway;

import org.jspecify.annotations.NullMarked;
