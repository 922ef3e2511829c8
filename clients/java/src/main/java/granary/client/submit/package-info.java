/**
 * Sending transactions, retrying them and failing over. The {@code TransactionOutbox} groups them into parcels and
 * keeps their deadlines. The {@code RetryingSender} sends a parcel to the member's disperser, and disperses it in the
 * member's own lane if it is late. The {@code ShortcutChoice} says when the disperser is tried again. The
 * {@code ReceiptWatcher} asks executors for the receipts.
 */
@NullMarked
package granary.client.submit;

import org.jspecify.annotations.NullMarked;
