package granary.execution.serve;

import granary.execution.ledger.history.PackedResults;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Maps each watched transaction that has not run to the connections that wait for it. Most results are watched at
 * another executor, so a counting filter rules them out before the map is searched. A member that fills the filter only
 * brings back the cost of searching.
 */
final class OpenWatches {
    /** The size of the table of counts that rules out results which nobody watches. */
    private static final int SLOTS = 1 << 15;

    private final NavigableMap<TransactionKey, List<ConnectionWatches>> byKey =
            new TreeMap<>(TransactionKey.BY_CLOSING);
    private final int[] keysInSlot = new int[SLOTS];

    boolean isEmpty() {
        return byKey.isEmpty();
    }

    /** Returns the key whose window closes first. */
    TransactionKey firstKey() {
        return byKey.firstKey();
    }

    void add(TransactionKey key, ConnectionWatches watcher) {
        List<ConnectionWatches> watchers = byKey.computeIfAbsent(key, _ -> new ArrayList<>(1));
        if (watchers.isEmpty()) {
            keysInSlot[slotOf(key.bodyHash().word0())]++;
        }
        watchers.add(watcher);
    }

    void remove(TransactionKey key, ConnectionWatches watcher) {
        List<ConnectionWatches> watchers = byKey.get(key);
        if (watchers != null && watchers.remove(watcher) && watchers.isEmpty()) {
            removeAll(key);
        }
    }

    List<ConnectionWatches> removeAll(TransactionKey key) {
        List<ConnectionWatches> watchers = byKey.remove(key);
        if (watchers == null) {
            return List.of();
        }
        keysInSlot[slotOf(key.bodyHash().word0())]--;
        return watchers;
    }

    /** Returns every key among these results that is watched, and a few that are not. */
    List<TransactionKey> candidatesAmong(PackedResults results) {
        var candidates = new ArrayList<TransactionKey>();
        for (int position = 0; position < results.count(); position++) {
            if (keysInSlot[slotOf(results.bodyHash(position).word0())] > 0) {
                candidates.add(results.get(position).key());
            }
        }
        return candidates;
    }

    private static int slotOf(long hashWord) {
        return (int) hashWord & (SLOTS - 1);
    }
}
