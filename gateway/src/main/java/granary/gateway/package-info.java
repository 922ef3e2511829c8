/**
 * A member's own way in to the ledger, over HTTP. {@link granary.gateway.Gateway} puts it together from the verifying
 * client, the journal and the routes, which {@code openapi.json} describes. Its invariants:
 *
 * <ul>
 *   <li>It passes on only what its client has verified, together with the proof.
 *   <li>It signs only for a caller with the token, and once for each Idempotency-Key.
 *   <li>No read is older than anything that it has shown before, in this life or an earlier one.
 *   <li>An outcome that is not known is never reported as a failure.
 *   <li>No caller can make it hold anything in memory without bound.
 * </ul>
 */
@NullMarked
package granary.gateway;

import org.jspecify.annotations.NullMarked;
