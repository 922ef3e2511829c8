/**
 * Signing, sending and counting votes. Only the {@code VoteSigner} signs, and it syncs each vote before the
 * {@code VoteBroadcaster} sends it. The {@code VoteCollector} turns a quorum of votes into a certificate. After a
 * start, nothing is signed until the {@code RollbackCheck} has found out whether the disk has lost any vote.
 */
@NullMarked
package granary.ordering.vote;

import org.jspecify.annotations.NullMarked;
