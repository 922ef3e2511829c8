/**
 * Replay protection. The {@code IdWindow} holds the result of every transaction whose id could still run, so that a
 * retry gets the original result and an id is used at most once.
 */
@NullMarked
package granary.execution.ledger.dedup;

import org.jspecify.annotations.NullMarked;
