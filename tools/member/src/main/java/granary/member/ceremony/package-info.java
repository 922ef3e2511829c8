/**
 * The genesis ceremony, in which members who do not trust each other agree on a genesis, with no private key changing
 * hands.
 *
 * <ol>
 *   <li>Each makes a {@link granary.member.ceremony.MemberFolder} of keys, and publishes its
 *       {@link granary.member.ceremony.MemberDescription}, which every one of those keys signs.
 *   <li>Anybody assembles the descriptions into a {@link granary.member.ceremony.GenesisProposal}.
 *   <li>Each reviews the proposal, and signs it only if its own part is exactly what it described.
 *   <li>Anybody gathers the signatures, and each member joins with the result.
 *   <li>Each makes a {@link granary.member.ceremony.NodeFolder} for every node of its own.
 * </ol>
 *
 * <p>Whoever assembles is not trusted. Each part is vouched for by its owner's signature, so the one thing left to
 * forge is a whole member. Members rule that out by telling each other the network's hash before they sign it.
 */
@NullMarked
package granary.member.ceremony;

import org.jspecify.annotations.NullMarked;
