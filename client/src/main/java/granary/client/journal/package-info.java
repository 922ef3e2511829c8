/**
 * The payer's durable journal, which makes retries idempotent. The ledger runs a transaction at most once, so a retry
 * is safe exactly when it sends the same transaction; the {@link granary.client.journal.PaymentJournal} keeps each
 * under its caller's idempotency key. Its invariants:
 *
 * <ul>
 *   <li>A signed transaction is on disk before anybody sees it, and so before it is sent.
 *   <li>What is signed under a key is never replaced or removed, even once it has expired.
 *   <li>A final answer, and a floor at or above its height, are on disk before the answer is returned.
 *   <li>No copy of the files that lacks a signed transaction passes for the journal once that may have been sent.
 *   <li>A copy signs nothing new until the ledger has shown all that it has forgotten, and none of that can still run.
 * </ul>
 *
 * <p>{@code JournalMarks} notices a copy or a snapshot, {@link granary.client.journal.TaggedIds} makes the ledger a witness of what was
 * paid, and {@link granary.client.journal.JournalRecovery} asks that witness.
 */
@NullMarked
package granary.client.journal;

import org.jspecify.annotations.NullMarked;
