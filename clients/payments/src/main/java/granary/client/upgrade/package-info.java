/**
 * Puts on the ledger the payment keys that a member used under release 0.2, which only its payers' journals knew.
 *
 * <p>A journal may be a stale copy, or lost. But that release put a short secret fingerprint of the key in each id, as
 * {@link granary.client.upgrade.OldIds} describes, so the ledger has a trace of every key that ran. An
 * {@link granary.client.upgrade.Upgrade} therefore waits until nothing old can run, imports the folder's journals, and then reads
 * the whole ledger for traces that they lack. Only then may the member's payers pay.
 *
 * <ul>
 *   <li>No old key pays again, whichever journals were imported. A journal only adds the exact request and answer.
 *   <li>An upgrade writes nothing but notes. It sends no payment and changes no journal, so it can be killed and repeated.
 * </ul>
 */
@NullMarked
package granary.client.upgrade;

import org.jspecify.annotations.NullMarked;
