/**
 * Converts what members' payers stored under release 0.2. Only the command line imports this package.
 *
 * <p>It puts on the ledger the payment keys that only the payers' journals knew, where {@link granary.client.paidbefore}
 * finds them.
 *
 * <p>A journal may be a stale copy, or lost. But that release put a short secret fingerprint of the key in each id, as
 * {@link granary.client.paidbefore.OldIds} describes, so the ledger has a trace of every key that ran. An
 * {@link granary.migrate.Upgrade} therefore waits until nothing old can run, imports the folder's journals, and then reads
 * the whole ledger for traces that they lack. Only then may the member's payers pay.
 *
 * <ul>
 *   <li>No old key pays again, whichever journals were imported. A journal only adds the exact request and answer.
 *   <li>An upgrade writes nothing but notes. It sends no payment and changes no journal, so it can be killed and repeated.
 * </ul>
 */
@NullMarked
package granary.migrate;

import org.jspecify.annotations.NullMarked;
