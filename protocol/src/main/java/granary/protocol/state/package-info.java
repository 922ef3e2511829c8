/**
 * What execution computes and signs, and the proofs that lead from a signed root down to one result or one account.
 *
 * <pre>
 * seal = finalization + matching attestations
 *   state root
 *     accounts root -- account
 *     register root -- assets, holds and the other accounts
 *     history root --- block record --- results root --- result
 *                                   --- entries root --- entry
 * </pre>
 */
@NullMarked
package granary.protocol.state;

import org.jspecify.annotations.NullMarked;
