/**
 * The execution layer runs ordered batches and signs state roots, so that a client can verify results despite Byzantine
 * executors.
 *
 * <h2>Protocol</h2>
 *
 * <ol>
 *   <li>{@code chain} takes the finalized chain from ordering, syncs it in the block log, and echoes it to the other
 *       executors. A block is confirmed once n − f have echoed it, or it has a seal.
 *   <li>{@code supply} takes each batch that the log names from storage. Batches are fetched and checked in parallel,
 *       often while they are still being ordered.
 *   <li>{@code ledger} applies each block's transactions in order, in one task, and gives results and a state root.
 *       That happens while the echoes travel. The steps below wait until the block is confirmed.
 *   <li>{@code attest} signs every height and broadcasts the signature. Matching signatures from more than a third,
 *       with the block's finalization, make a seal.
 *   <li>{@code serve} hands clients their results, records and key logs, with Merkle proofs up to a seal.
 *   <li>{@code archive} keeps results and checkpoints on disk, and {@code catchup} gets them from peers by state sync
 *       when the node is far behind or its disk is empty. Closed volumes move into files, as {@link granary.protocol.rows}
 *       describes, and a {@code checkpoint} file lets a replay start near the blocks that it needs.
 *   <li>{@code index}, if the operator opts in, keeps every entry, and serves feeds and statements from them.
 *   <li>{@code prune}, if the charter names archivers, lets the other executors delete what those hold.
 * </ol>
 *
 * <h2>Whom it distrusts</h2>
 *
 * <ul>
 *   <li><b>Ordering:</b> it checks the finalization, the hash chain, and each block's availability certificate again,
 *       against the block's time too. A batch that fails is skipped with an alarm, never waited for. A finalization
 *       does not show that ordering has not forked, so only the echoes decide which branch counts.
 *   <li><b>Storage:</b> it checks each piece, the re-encoding, and every transaction's signature. A batch that fails is
 *       void: it runs as empty, and is kept as evidence.
 *   <li><b>Other executors:</b> it takes a snapshot and old results only under a seal. It never adopts their root in
 *       place of its own. It waits for their echoes, of which the honest ones are enough.
 *   <li><b>Clients:</b> what they can make it hold or do is bounded for each member. The id window is bounded
 *       by the chain's own budget, and {@code HeapRequirement} turns that into the heap that a node needs.
 *   <li><b>Itself:</b> when a quorum signs another root, or a block that it has run proves wrong, it halts. When its mark shows that its disk is old, it counts as
 *       faulty until its peers have confirmed its log.
 * </ul>
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>Results and roots depend on genesis and the finalized chain alone: not on clocks, tuning, the order in which
 *       tasks end, or where ids lie in memory.
 *   <li>Whatever ordering does, confirmed blocks lie on one chain. Nothing else is attested, archived, indexed or answered.
 *   <li>Only the present epoch's blocks are echoed or attested, and only its seals are served or taken for a snapshot. The
 *       next opening block is echoed too, and runs only once its handover has come.
 *   <li>No echo leaves before its block is synced, and none conflicts with an earlier one unless a confirmed block does.
 *   <li>A body has at most one result, and an origin's id is used by at most one body, for ever.
 *   <li>No block runs unless the id window holds every result that could bear on it, and the key window every use of a
 *       payment key.
 *   <li>A node that holds a block's results also holds what that block appended to the key logs.
 *   <li>An id leaves memory only once its window has closed and the index on disk has it.
 *   <li>An absence or a displacement is signed only past the end of the id's window, and only with the results of all of it.
 *   <li>No history is deleted unless more than f of the present archivers have just said that they are verified and hold it.
 *   <li>Nothing is answered unless the node is at the tip, and no read below its floor.
 * </ul>
 */
@NullMarked
package granary.execution;

import org.jspecify.annotations.NullMarked;
