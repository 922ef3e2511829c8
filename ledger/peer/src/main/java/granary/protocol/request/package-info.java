/**
 * Asks untrusted peers for data, and answers them, without delaying transfers.
 *
 * <p>A fetcher states <i>what</i> it wants as a {@link granary.protocol.request.Request}, and checks the answers. The
 * {@link granary.protocol.request.Requester} decides whom to ask and when: it times out, hedges, backs off, avoids
 * peers that have failed, and keeps the answers under way within the budget of the node's link.
 *
 * <p>A server states how to make an answer. The {@link granary.protocol.request.Responder} decides when: peers take
 * turns, one that is over its rate is told for how long the node is busy, and catching up yields to live work.
 *
 * <p>Three rules keep up to a third of the peers from doing harm.
 *
 * <ul>
 *   <li>The timeout and the budget follow the median peer, so liars can neither stretch nor shrink them.
 *   <li>A peer that refuses, is busy, lies or stays silent is <i>suspect</i>. No request waits for a suspect alone.
 *   <li>A request gives its part of the budget back at its first timeout, so silence cannot use the budget up.
 * </ul>
 */
@NullMarked
package granary.protocol.request;

import org.jspecify.annotations.NullMarked;
