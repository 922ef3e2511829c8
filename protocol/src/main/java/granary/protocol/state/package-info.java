/**
 * What execution computes and signs, and the proofs that lead from a signed root down to one result or one account.
 *
 * <pre>
 * seal = finalization + matching attestations
 *   state root
 *     accounts root -- account
 *     history root --- block record --- results root --- result
 * </pre>
 */
@NullMarked
package granary.protocol.state;

import org.jspecify.annotations.NullMarked;
