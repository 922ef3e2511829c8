package granary.execution.serve;

import granary.execution.catchup.PrunedOutcomes;
import granary.execution.ledger.history.SealedHead;
import granary.protocol.message.ClientMessage;
import granary.protocol.message.ClientMessage.BlockResults;
import granary.protocol.port.Network;
import granary.protocol.transaction.TransactionKey;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Predicate;

/** Has the peers' history searched for the watches whose windows this executor has pruned. Each member has one search at a time. */
final class PrunedWatches {
    /** The watches that one search answers. */
    private static final int KEYS_PER_SEARCH = 256;

    /** The latest absences that are remembered. A draft's outcome needs 128 at once, which may take longer to find than any caller waits. */
    private static final int ABSENCES_KEPT = 16_384;

    private final Network network;
    private final PrunedOutcomes outcomes;
    private final Predicate<ConnectionWatches> isServed;
    private final BitSet searchingMembers = new BitSet();
    private final SequencedSet<TransactionKey> absences = new LinkedHashSet<>();

    PrunedWatches(Network network, PrunedOutcomes outcomes, Predicate<ConnectionWatches> isServed) {
        this.network = network;
        this.outcomes = outcomes;
        this.isServed = isServed;
    }

    void add(ConnectionWatches watcher, List<TransactionKey> keys) {
        keys.forEach(key -> (absences.contains(key) ? watcher.absent : watcher.pruned).add(key));
    }

    void startSearch(ConnectionWatches watcher, SealedHead sealed) {
        if (!watcher.pruned.isEmpty() && !searchingMembers.get(watcher.client.member())) {
            searchingMembers.set(watcher.client.member());
            outcomes.search(
                    ConnectionWatches.take(watcher.pruned, KEYS_PER_SEARCH),
                    sealed.head().history(),
                    new Answers(watcher, sealed));
        }
    }

    private final class Answers implements PrunedOutcomes.Asker {
        private final ConnectionWatches watcher;
        private final SealedHead sealed;

        Answers(ConnectionWatches watcher, SealedHead sealed) {
            this.watcher = watcher;
            this.sealed = sealed;
        }

        @Override
        public boolean isWaiting() {
            return isServed.test(watcher);
        }

        @Override
        public void ran(TransactionKey key, BlockResults proof) {
            watcher.pruned.remove(key);
            if (isWaiting() && network.hasRoom(watcher.client)) {
                network.send(watcher.client, new ClientMessage.Outcomes(sealed.seal(), List.of(proof)));
            }
        }

        @Override
        public void neverRan(TransactionKey key, Optional<BlockResults> rival) {
            watcher.pruned.remove(key);
            rival.ifPresent(proof -> ran(key, proof));
            (rival.isPresent() ? watcher.displaced : watcher.absent).add(key);
            if (rival.isEmpty()) {
                absences.addLast(key);
                if (absences.size() > ABSENCES_KEPT) {
                    absences.removeFirst();
                }
            }
        }

        @Override
        public void ended() {
            searchingMembers.clear(watcher.client.member());
        }
    }
}
