/**
 * Sending transactions, retrying them and failing over. The {@code TransactionOutbox} groups them into parcels and
 * keeps their deadlines. The {@code Shortcut} hands a parcel to the shared disperser that the {@code DisperserChoice} names, and the
 * {@code RetryingSender} disperses it in the member's own lane if that fails. The
 * {@code ReceiptWatcher} asks executors for the receipts.
 */
@NullMarked
package granary.client.submit;

import org.jspecify.annotations.NullMarked;
