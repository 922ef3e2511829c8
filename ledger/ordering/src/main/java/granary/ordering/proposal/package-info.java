/**
 * What goes into a block, and when. A leader's {@code BlockBuilder} selects batches from the
 * {@code AcknowledgementPool} when the {@code ProposalSchedule} says that a block is due. {@code RoomReservations}
 * says which of them go first, and {@code CertificateLimit} how many bytes they may take. Every other orderer's
 * {@code ProposalValidator} checks the block's availability certificate, reservations and time before it votes.
 */
@NullMarked
package granary.ordering.proposal;

import org.jspecify.annotations.NullMarked;
