/**
 * Deciding what became of a transaction. Only the {@code OutcomeResolver} turns the executors' replies into an answer,
 * and only once they prove it. The {@code TransactionWatcher} asks about transactions that this client did not send.
 */
@NullMarked
package granary.client.outcome;

import org.jspecify.annotations.NullMarked;
