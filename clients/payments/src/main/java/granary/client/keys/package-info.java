/**
 * Payment keys, by which a payer's request takes effect once, through any number of processes and whatever becomes of
 * their disks. A transaction carries a {@link granary.protocol.keys.Claim} to a key, and the ledger lists every use of a
 * key in its member's log.
 *
 * <p>The check is split at a ledger time. The payer knows every key that was used through the time of its
 * {@link granary.client.keys.KeyView}, and names that time, or a slightly earlier one, in its claim. The executors know every key that was used since. What
 * the payer asserts is true of any copy of its cache, however old, so nothing here has to notice a restore or a sibling.
 *
 * <ul>
 *   <li>A claim is made only for keys that the view which dates it does not have.
 *   <li>It vouches only for what had been read before the epoch was last seen to go on, since retired keys may have forged the rest.
 *   <li>Only a key's use is final. An attempt that expires or loses a race says nothing, and another is signed.
 *   <li>So whatever a payer decides for good, such as a rejection or a cancellation, it writes under the key as a
 *       {@link granary.client.keys.Note}, and reports whatever then turns out to have used the key.
 *   <li>The cache is the only state. It may lack its latest records, but every page from the ledger proves all that it has.
 * </ul>
 *
 * <p>An application needs only {@link granary.client.keys.KeyedPayer}. The gateway and the commands build on {@link granary.client.keys.PaymentKeys}, and {@link granary.client.keys.PaymentSecret} turns names into keys.
 */
@NullMarked
package granary.client.keys;

import org.jspecify.annotations.NullMarked;
