/**
 * The verifying client. {@link granary.client.GranaryClient} is what applications call, and
 * {@link granary.client.ClientMachine} is its logic, which the simulator runs too.
 *
 * <p>Transactions leave in parcels. Each parcel is submitted to one disperser and watched at one executor. If its
 * receipts are late, the client asks five executors. If the ledger has gone on without it, the client disperses it itself. Sending twice is harmless, because an id
 * runs at most once.
 *
 * <ul>
 *   <li><b>Sending:</b> the {@code TransactionOutbox} packs parcels and keeps their deadlines, {@code RetryingSender}
 *       gets them into batches, and {@code ReceiptWatcher} asks what became of them. What may not run yet waits in
 *       {@code EarlyTransactions}, and what can run no more in {@code LapsedTransactions}. What others send
 *       is watched by the {@code TransactionWatcher}.
 *   <li><b>Reading:</b> {@code VerifiedReader} puts a {@code ReadQuery} to executors. {@code FeedPageReader} and
 *       {@code StatementAssembler} get their pages through {@code IndexerClient}.
 *   <li><b>Verifying:</b> {@code ResponseVerifier} verifies every reply, and only the {@code OutcomeResolver} makes an
 *       outcome of one.
 * </ul>
 *
 * <p>The package {@code submit} sends transactions and retries them, {@code outcome} decides what became of them, and
 * {@code read} fetches state, feeds and statements. All three use {@code peer} to choose nodes and to verify their
 * replies, and give callers the types in {@code answer}. The parameters are in {@code docs/parameters.md}.
 *
 * <p>The client trusts no node. How promptly a receipt comes decides only whom to ask next. Its invariants:
 *
 * <ul>
 *   <li>Every submission and every read is answered exactly once, by its deadline.
 *   <li>Settled and refused rest on a receipt under a seal that this client verified; expired, on a quorum of signed
 *       absences; invalid, on its own check of the bytes. Everything else is unknown.
 *   <li>A read is proven at or above every height that this client had seen saved or read when the read began.
 *   <li>No answer rests on keys that are known to have retired, or reaches its caller before the {@code EpochCheck} shows that
 *       its epoch went on until lately. In a new epoch, {@code OpenCalls} makes every unanswered call again.
 *   <li>No peer can make it hold or send without bound.
 * </ul>
 */
@NullMarked
package granary.client;

import org.jspecify.annotations.NullMarked;
