/**
 * Both sides of state sync, by which an executor catches up from its peers. It downloads a sealed head, the register at
 * that height, and the results and uses of payment keys of the id window, in chunks that are each verified and written straight to disk. Only
 * then does one write make them its checkpoint, from which it starts as after any restart. Older ones follow.
 * Each peer keeps the height of a download pinned, so that no load of the chain can take it out of reach.
 *
 * <p>A peer that sends false data is blamed, and one that stalls is bypassed. State sync is never needed for safety or
 * progress: when no peer can serve, the executor replays the chain from storage. It never gives up its own ledger for
 * that: older results and entries are replayed on a second ledger, in the background.
 */
@NullMarked
package granary.execution.catchup;

import org.jspecify.annotations.NullMarked;
