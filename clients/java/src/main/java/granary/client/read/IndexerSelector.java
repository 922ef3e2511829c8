package granary.client.read;

import granary.client.peer.ExecutorSelector;
import granary.client.peer.LedgerClock;
import granary.client.peer.PeerHealth;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Clock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Chooses which executor to ask for entries, by round robin. A Byzantine indexer that delays new entries as long as it
 * can thus gets only its share of the queries. Executors that could not or did not answer are asked last for a while.
 */
final class IndexerSelector {
    /** For how long an executor that gave no entries is asked last. */
    private static final long REST_MILLIS = 30_000;

    private final Clock clock;
    private final PeerHealth peerHealth;
    private final SequencedSet<NodeId> turns;
    private final Map<NodeId, Long> restingUntilMillis = new TreeMap<>();

    IndexerSelector(Epoch epoch, int member, Clock clock, PeerHealth peerHealth) {
        this.clock = clock;
        this.peerHealth = peerHealth;
        turns = new LinkedHashSet<>(ExecutorSelector.order(epoch, member));
    }

    boolean hasTriedAll(Set<NodeId> tried) {
        return untried(tried).isEmpty();
    }

    /** A resting executor is chosen only when no other is left, or the query has waited in vain for room at those. */
    Optional<NodeId> next(Set<NodeId> tried, Predicate<NodeId> hasRoom, boolean hasWaited) {
        List<NodeId> usable = untried(tried);
        List<NodeId> preferred =
                usable.stream().filter(node -> !isResting(node)).toList();
        Optional<NodeId> chosen = preferred.stream().filter(hasRoom).findFirst();
        if (chosen.isEmpty() && (hasWaited || preferred.isEmpty())) {
            chosen = usable.stream().filter(hasRoom).findFirst();
        }
        chosen.ifPresent(turns::addLast);
        return chosen;
    }

    void answered(NodeId executor) {
        restingUntilMillis.remove(executor);
    }

    void failed(NodeId executor) {
        restingUntilMillis.put(executor, clock.steadyMillis() + REST_MILLIS);
    }

    private List<NodeId> untried(Set<NodeId> tried) {
        return turns.stream()
                .filter(node -> peerHealth.isUsable(node) && !tried.contains(node))
                .toList();
    }

    private boolean isResting(NodeId executor) {
        return clock.steadyMillis() < restingUntilMillis.getOrDefault(executor, LedgerClock.NEVER);
    }
}
