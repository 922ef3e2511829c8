/**
 * What execution computes and signs, and the proofs that lead from a signed root down to one result or one account.
 *
 * <pre>
 * seal = finalization + matching attestations
 *   state root
 *     register root -- record (account, asset, hold, book or catalogue)
 *     history root --- block record --- results root --- result
 *                                   --- entries root --- entry
 * </pre>
 */
@NullMarked
package granary.protocol.state;

import org.jspecify.annotations.NullMarked;
