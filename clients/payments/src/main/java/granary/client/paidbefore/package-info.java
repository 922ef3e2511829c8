/**
 * Looks up what a member paid before the ledger had payment keys, in release 0.2, so that none of it pays again. The
 * command {@code granary upgrade} has put notes under these keys, and a payer reads them before it signs. Nothing here
 * writes, and a change to any key would pay old payments again.
 *
 * <ul>
 *   <li>{@link granary.client.paidbefore.OldRequests} finds a gateway's idempotency keys.
 *   <li>{@link granary.client.paidbefore.OldRunKeys} finds the runs of {@code pay}.
 *   <li>{@link granary.client.paidbefore.ForgottenKeys} finds the payments of bank files whose journal was lost.
 * </ul>
 *
 * <p>The lookup cannot be left to the upgrade. Of a lost journal only short fingerprints remain, in the
 * {@linkplain granary.client.paidbefore.OldIds ids} of its transactions, and a name can be matched with them only when a
 * caller gives it again.
 */
@NullMarked
package granary.client.paidbefore;

import org.jspecify.annotations.NullMarked;
