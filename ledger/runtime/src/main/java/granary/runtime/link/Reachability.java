package granary.runtime.link;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.membership.Address;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Tells whether others can reach this node at its public address. A node's own links do not show that, since it may have
 * dialed them all, and nor does anything on its own machine. So only a connection from another member's node counts. If
 * none has come lately, it asks such nodes to call back, one at a time and at random, so that no liar can keep it waiting.
 *
 * <p>Time is counted in the rounds of the {@link DialPlan}, so a pause of this process changes nothing.
 */
final class Reachability {
    /** A call costs a handshake, so it is asked for once a minute. */
    static final int ASK_AFTER_ROUNDS = 120;

    /** This is 30 s, in which 60 calls have been asked for. */
    static final int PATIENCE_ROUNDS = 60;

    private final Links links;
    private final Collection<Link> open;
    private int roundsSinceReached = ASK_AFTER_ROUNDS;
    private boolean everReached;

    Reachability(Links links, Collection<Link> open) {
        this.links = links;
        this.open = open;
    }

    void reachedBy(PublicKey key) {
        if (isOfAnotherMember(links.roster().nameOf(key))) {
            everReached = true;
            roundsSinceReached = 0;
        }
    }

    void onRound() {
        if (roundsSinceReached < ASK_AFTER_ROUNDS) {
            roundsSinceReached++;
            return;
        }
        List<Link> witnesses = witnesses();
        if (!witnesses.isEmpty()) {
            witnesses.get(ThreadLocalRandom.current().nextInt(witnesses.size())).signal(LinkSignal.CALL_BACK);
            if (isOverdue()) {
                links.warn(LinkFailure.UNANSWERED_CALLS, this::inWords);
            } else {
                roundsSinceReached++;
            }
        }
    }

    Optional<String> doubt() {
        boolean isInDoubt = (!everReached || isOverdue()) && links.roster().self() instanceof NodeId;
        return isInDoubt && !witnesses().isEmpty() ? Optional.of(inWords()) : Optional.empty();
    }

    private boolean isOverdue() {
        return roundsSinceReached >= ASK_AFTER_ROUNDS + PATIENCE_ROUNDS;
    }

    /** There are none unless one of them must be honest, as while nearly all members still run release 0.4. */
    private List<Link> witnesses() {
        if (links.roster().self() instanceof ClientId) {
            return List.of();
        }
        List<Link> able = open.stream()
                .filter(link -> link.hasSignals() && isOfAnotherMember(link.peer()))
                .toList();
        boolean hasAnHonestOne = Stream.of(Layer.values())
                .anyMatch(layer -> able.stream()
                                .filter(link -> ((NodeId) link.peer()).layer() == layer)
                                .count()
                        > links.epoch().committee(layer).faults());
        return hasAnHonestOne ? able : List.of();
    }

    /** A newcomer asks any node, so that it is not in doubt at the moment when it takes its seat. */
    private boolean isOfAnotherMember(Peer peer) {
        return peer instanceof NodeId other
                && switch (links.roster().self()) {
                    case NodeId self ->
                        links.epoch().seat(self).member()
                                != links.epoch().seat(other).member();
                    case Guest guest -> guest.role() == Role.NEWCOMER;
                    default -> false;
                };
    }

    private String inWords() {
        return "other members' nodes have not reached it at "
                + links.roster()
                        .directory()
                        .addressOf(links.ownKey())
                        .map(Address::toString)
                        .orElse("any address");
    }
}
