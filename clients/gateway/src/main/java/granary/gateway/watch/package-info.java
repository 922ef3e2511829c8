/**
 * Monitors the network from outside, for the console. Nothing here signs or sends a transaction.
 *
 * <p>Verified and unverified data are never mixed. Heights, counts, blocks and proven faults come from signatures and
 * proofs that were checked here. A node's state is only its {@link granary.gateway.watch.ReportedStatus}, so a
 * Byzantine node can misrepresent itself, but no other node.
 *
 * <p>{@link granary.gateway.watch.OnDemandMonitor} holds no link while the console is unused. While it is used, the
 * network gets the same few queries however many viewers there are.
 */
@NullMarked
package granary.gateway.watch;

import org.jspecify.annotations.NullMarked;
