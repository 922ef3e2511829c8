/**
 * Data dispersal: turning transactions into batches, and sending their erasure-coded pieces to the storage nodes. A
 * storage node hosts a {@link granary.protocol.dispersal.Disperser} for the members that the charter assigns to it, and
 * every client hosts one for its member's own lane. It is the same state machine in both.
 *
 * <p>A disperser collects no signatures. Holders acknowledge straight to the orderers, so once the pieces have been
 * sent, nothing more depends on the disperser.
 */
@NullMarked
package granary.protocol.dispersal;

import org.jspecify.annotations.NullMarked;
