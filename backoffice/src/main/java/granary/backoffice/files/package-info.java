/**
 * Pays a {@code pain.001} so that nothing in it is ever paid twice. A file is known by its message id, and a payment by its debtor's
 * account and its end-to-end id. The invariants:
 *
 * <ul>
 *   <li>A message id is decided once. What was signed or rejected for each of its payments is synced, in one write, before any of it
 *       is sent. Every later try sends those same bytes, and signs nothing.
 *   <li>A payment is signed a second time, for another file, only once the ledger has proven that the first moved nothing.
 *   <li>A folder has one journal of files, whether they come through its gateway or its command line, and one process decides at a time.
 *       It is never locked during a wait for the ledger or for another bank.
 * </ul>
 */
@NullMarked
package granary.backoffice.files;

import org.jspecify.annotations.NullMarked;
