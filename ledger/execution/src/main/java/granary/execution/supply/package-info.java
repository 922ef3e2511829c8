/**
 * Turns finalized blocks into checked transactions. Certificates are checked again, and batches are fetched, rebuilt and
 * checked in tasks, in parallel and ahead of the block that is running. What is held is bounded, and batches that are
 * ordered come before those that holders have only forwarded. The executor chooses who forwards to it, and pauses forwarding that would only repeat a fetch.
 */
@NullMarked
package granary.execution.supply;

import org.jspecify.annotations.NullMarked;
