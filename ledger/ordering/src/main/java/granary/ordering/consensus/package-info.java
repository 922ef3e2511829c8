/**
 * The Simplex consensus protocol. {@code Simplex} takes in the peers' messages, and after each change the {@code Voter}
 * applies the rules for proposing, notarizing, nullifying and finalizing. The {@code LeaderFailureDetector} decides
 * when to give up on a view.
 */
@NullMarked
package granary.ordering.consensus;

import org.jspecify.annotations.NullMarked;
