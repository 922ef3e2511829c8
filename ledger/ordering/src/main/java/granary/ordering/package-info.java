/**
 * The ordering layer runs Simplex, a Byzantine-fault-tolerant (BFT) consensus protocol, over availability certificates.
 * It never sees a transaction.
 *
 * <h2>The protocol</h2>
 *
 * Each view has a leader and three kinds of vote, and n-f votes of one kind make a certificate.
 *
 * <ol>
 *   <li>The leader proposes a block on the highest notarized one, when {@code ProposalSchedule} says that it is due. If
 *       it lacks that block, it passes over nullified views to one that it holds. Its
 *       {@code BlockBuilder} certifies batches from the {@code AcknowledgementPool}, within the reservations and the
 *       {@code BackPressure}. {@code DearBatches} asks holders for smaller acknowledgements where junk has swollen them.
 *       A large block travels in pieces that the orderers pass on ({@code CodedProposals}).
 *       While the ledger is calm, only the next few leaders ask for acknowledgements ({@code AcknowledgementDemand}).
 *   <li>A node votes to <b>notarize</b> the leader's first proposal, if its parent is notarized, every view between is
 *       nullified ({@code BlockTree}), and its contents pass ({@code ProposalValidator}).
 *   <li>It votes to <b>nullify</b> the view when {@code LeaderFailureDetector} gives up on it, mostly at the {@code ViewDeadline}.
 *       It may still notarize after that. The deadline stretches only if honest nodes prove slow ({@code StretchGrounds}).
 *   <li>Any certificate opens the next view. On a notarization it votes to <b>finalize</b>, unless it nullified. If
 *       another certificate ends a view in which it has not voted, it casts the same vote, to show that it is alive.
 *   <li>A finalization commits the block and all its ancestors ({@code FinalizedChain}).
 * </ol>
 *
 * Read {@code Voter} for those rules, and {@code Simplex} for how messages reach them. Votes go to all, and each node makes its own
 * certificates, unless the leader collects the votes and sends those ({@code CollectedVotes}). A node shows the one that opens a view to that view's leader, and a leader
 * with nothing to propose shows its highest ones to all, unless all have voted to finalize. A proposal's parent, and
 * the certificates since, go to those whose votes do not show that they have them ({@code ParentRelay}). No other is relayed: a
 * node that lacks one asks for it ({@code BackfillClient}), and one that is stuck repeats its votes and the certificate that
 * opened its view ({@code VoteBroadcaster}). A node far behind jumps to the tip and fills in history below it ({@code BlockSync}).
 * Executors are shown a notarized block that is late in becoming final ({@code NotarizationAnnouncer}).
 *
 * <h2>Epochs</h2>
 *
 * A leader proposes an <b>opening block</b> as soon as a pending charter's nodes are ready. Its header has the first view of the
 * next epoch, so it can have no child in this one, and a leader that would extend it proposes it again. Once it is final the orderer
 * votes no more ({@code EpochEnd}). When the handover comes, the node raises its watermark to that view and starts afresh, with the
 * rollback check. It takes a new fence if its old one is above the opening block's parent. A newcomer catches up as after a lost
 * disk ({@code NewcomerSync}), a leaver only serves the chain, and a vacant seat is an absent leader.
 *
 * <h2>The packages</h2>
 *
 * <p>{@code consensus} has the rules of Simplex. It uses {@code proposal} to build and validate blocks, {@code vote} to
 * sign, send and count votes, and {@code sync} to exchange what is missing with peers. Beneath those, {@code view}
 * holds the state of the current views in memory, and {@code chain} holds what is on disk. {@code OrderingNode} joins
 * them. The parameters are in {@code docs/parameters.md}.
 *
 * <h2>Whom it distrusts</h2>
 *
 * <ul>
 *   <li><b>Storage and the leader:</b> it checks the availability certificate, the reservations and the backpressure itself
 *       before it votes. It bills a lane by the acknowledgements that it has itself received ({@code CertificatePrices}).
 *   <li><b>Other orderers:</b> a vote counts only from the voter's own link and once its signature is checked. A fetched
 *       block counts only under a checked certificate. Conflicting votes are kept as evidence.
 *   <li><b>Executors:</b> their progress reports can hold back a reservation, or lift the backpressure, only if an honest
 *       one agrees.
 *   <li><b>Followers and clients:</b> they get one pending request each, and a rate limit ({@code ChainServer}).
 *   <li><b>Its own clock:</b> it decides when to vote, never whether a block is valid.
 *   <li><b>Its own disk:</b> on every start it compares the disk with its vote mark ({@code VoteMarker}), and asks its
 *       peers too whether the disk is old ({@code RollbackCheck}). It keeps reading its old blocks again ({@code ChainCheck}).
 * </ul>
 *
 * <h2>Invariants</h2>
 *
 * <ul>
 *   <li>Only {@code VoteSigner} signs. A vote is on disk before it leaves, with its block and the certificate that opened its
 *       view, and the vote mark outside the disk covers it. Only stored votes are resent.
 *   <li>A node never votes for two blocks in one view, nor to both nullify and finalize it.
 *   <li>It signs nothing until it has caught up after a start, and nothing ever at or below its fence or its watermark.
 *   <li>A final block names only certified batches, each at a block time between its cut and its expiry, and none that
 *       an earlier block names.
 *   <li>No final block overdraws a reservation or the spare, so the chain grows no faster than its charter allows.
 *   <li>Final blocks are kept until the holders' notices let them be pruned, and a node that lacks any other is not ready.
 *   <li>Every final block that a node holds can be served and proven, however far it lies below a finalization.
 * </ul>
 *
 * <h2>Limits</h2>
 *
 * A snapshot of the whole machine takes the vote mark back too. If no peer can show a lost vote, the node is then one of
 * the f faults until the chain has passed those votes; an operator who knows of it calls for
 * {@link granary.ordering.OrderingNode#forceFence}. More than f disks lost at once
 * halt ordering until the members begin a new epoch by a recovery.
 * The deadline allows for messages of four seconds, so a network much slower than that finalizes nothing, and its
 * orderers then say that they are not ready.
 */
@NullMarked
package granary.ordering;

import org.jspecify.annotations.NullMarked;
