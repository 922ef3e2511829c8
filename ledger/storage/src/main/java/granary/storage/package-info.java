/**
 * The storage layer provides data availability: it stores erasure-coded batches, and certifies that they can be
 * retrieved despite Byzantine nodes. The numbers below are for 60 nodes.
 *
 * <h2>The protocol</h2>
 *
 * <ol>
 *   <li>A batch travels in a lane: a member's own, or that of a {@code SharedDisperser}.
 *       Its disperser checks the transactions, codes them into 60 pieces of which any 20 rebuild them, and signs the header.
 *   <li>Each node's {@code PieceReceiver} takes its piece if {@code PieceAdmission} and the {@code LaneQuotas} allow. Once a tick it
 *       syncs all that it took to the {@code PieceStore}, and its {@code PieceForwarder} sends them on to the executors
 *       that have chosen this node. While blocks are slow, it sends them to all.
 *   <li>The {@code Acknowledger} then signs once for all those pieces, and sends that to every orderer that wants it. Forty
 *       acknowledgements that name a batch certify it. The disperser only tells its clients whether it keeps their parcels.
 *       {@code LoneAcknowledgements} repeats the promise for one batch alone, to an orderer that finds the others too
 *       large for a certificate.
 *   <li>The {@code PieceServer} hands pieces to executors, repairing nodes and members, but never to an orderer.
 *   <li>The {@code RetentionTracker} follows the finalized chain. A piece that the chain names stays for good. The
 *       {@code PieceDeleter} deletes any other once a sealed block has passed its expiry. The {@code PieceRepairer} rebuilds those that are {@code MissingPieces}, and the
 *       {@code PieceCheck} reads them all again, and notices one that is absent, which is then rebuilt.
 *   <li>Once a volume is sealed, the {@code VolumePacker} moves its pieces into a pack, and scrubs and repairs that by the file. A node
 *       that is far behind has the {@code ChainJumper} skip sealed volumes, and the {@code VolumeRepairer} fetch their pieces in bulk.
 *   <li>{@code StorageReadiness} says whether the node may sign, and whether it is ready.
 * </ol>
 *
 * <h2>Epochs</h2>
 *
 * <p>A batch belongs to one epoch, so each epoch has its own {@code EpochIntake}, while following and repair go on. A newcomer
 * has no intake, and its {@code PieceCopier} asks its predecessor for each piece before that is rebuilt. {@code EarlierPieces}
 * says when a node holds all that came before its epoch. A leaver only serves.
 *
 * <h2>The packages</h2>
 *
 * <p>{@code accept} takes pieces and signs for them, {@code serve} hands them out, and {@code repair} follows the chain
 * and rebuilds what is missing. {@code pack} keeps the closed volumes. All work on {@code store}, and {@code StorageNode} joins them. The parameters are
 * in {@code docs/parameters.md}.
 *
 * <h2>Whom it distrusts</h2>
 *
 * <ul>
 *   <li><b>Clients:</b> form, signatures and time are checked before a transaction enters a batch, and each member has a
 *       bounded queue.
 *   <li><b>Dispersers:</b> the link, the header's signature, this node's own index, the piece against the root, the
 *       times, the quotas. One piece cannot show that a batch is well coded, so a certificate promises only that every
 *       reader gets the same thing, which may be the verdict "void". A missed piece that they send later is checked against its certified header, and is never signed for.
 *   <li><b>Holders:</b> each piece is checked before it is used, or else what is rebuilt from it is. A holder gets one piece again
 *       for one offer.
 *   <li><b>Ordering:</b> nothing is repaired without a finalization and an unbroken chain of hashes, and a certificate is
 *       checked again before the node believes that it has lost something. Ordering may fork, so nothing is deleted
 *       without a seal too.
 *   <li><b>Execution:</b> a lane is suspended only for a batch that this node has itself found void. Only
 *       deletion, packing, jumping and readiness after a loss wait for a seal. It counts only with its finalization, and times
 *       are taken from blocks.
 *   <li><b>Its own clock and disk:</b> only the chain's time decides what is kept and when it is ready. An empty disk
 *       is always a loss, and any other may be an old copy.
 * </ul>
 *
 * <h2>Invariants</h2>
 *
 * <ol>
 *   <li>A piece is durable before its signature leaves.
 *   <li>A piece is deleted only when the chain, followed without gaps up to a sealed block, has passed its expiry without
 *       naming it; or when every block that could name it is in a pack that has been synced, read back and
 *       linked to that chain.
 *   <li>For each batch ordered up to the last block followed, the database or a pack has either its piece, or the 20 pieces that
 *       prove it wrongly coded, or a note to repair it or its volume. Each write keeps this true, so any crash does.
 *   <li>Packs and manifests are never deleted, only replaced. A proof file is deleted once the charter prunes, 40 holders have read its volume back, and
 *       this node is verified and has that volume's manifests.
 *   <li>A node signs nothing until it has reached the tip in this incarnation. It is not ready while it owes a
 *       piece that it signed for, or lacks a closed volume. It is not verified until it has also read all its data.
 *   <li>After any start, a node is not ready until it has followed the chain past the expiry of anything that it can
 *       have signed before ({@code OldPromises}), and durably has every piece up to there. It may sign meanwhile.
 *   <li>Serving waits for nothing, and repair needs only serving, so no number of recovering nodes can deadlock.
 * </ol>
 */
@NullMarked
package granary.storage;

import org.jspecify.annotations.NullMarked;
