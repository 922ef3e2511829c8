/**
 * Pays a {@code pain.001} so that nothing in it is ever paid twice, through any number of gateways and commands. A file is
 * known by its message id, and a payment by its debtor and its end-to-end id. All that is remembered is in the member's
 * {@linkplain granary.client.keys log of payment keys} for files.
 *
 * <ul>
 *   <li>Before a file signs anything, one note takes its message id for its digest.
 *   <li>Each payment of that file has a key, which a transfer or a note of rejection uses once. That use is its status.
 *   <li>A transfer's guards are its end-to-end id under each name of its debtor. They are used only if it settles, so
 *       another file can pay what this one could not, and nothing else.
 *   <li>A report is made from the uses alone, so it is the same wherever and whenever it is asked for.
 * </ul>
 *
 * <p>Start from {@link granary.backoffice.files.FilePayer}. {@link granary.backoffice.files.FileKeys} names the keys, and
 * {@link granary.backoffice.files.FileRecord} is what their uses mean.
 */
@NullMarked
package granary.backoffice.files;

import org.jspecify.annotations.NullMarked;
