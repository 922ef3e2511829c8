/**
 * Taking pieces from dispersers and signing for them. {@code PieceReceiver} syncs what {@code PieceAdmission} and the
 * {@code LaneQuotas} let in, and only then does the {@code Acknowledger} sign, if {@code StorageReadiness} allows. The
 * {@code SharedDisperser} cuts batches for the members that hand it their transactions.
 */
@NullMarked
package granary.storage.accept;

import org.jspecify.annotations.NullMarked;
