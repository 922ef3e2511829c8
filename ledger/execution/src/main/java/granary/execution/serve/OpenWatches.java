package granary.execution.serve;

import granary.execution.ledger.history.PackedResults;
import granary.execution.ledger.history.ResultLocation;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Maps each watched transaction that has not run to the connections that wait for it. Most results are watched at
 * another executor, so a counting filter rules them out before the map is searched. A member that fills the filter only
 * brings back the cost of searching, and keys that collide in the map are kept in their order, as a tree.
 */
final class OpenWatches {
    /** The size of the table of counts that rules out results which nobody watches. */
    private static final int SLOTS = 1 << 16;

    /** One transaction's watch. It has ended once it has no watchers. */
    static final class Watch {
        private final TransactionKey key;
        private final List<ConnectionWatches> watchers = new ArrayList<>(1);

        private Watch(TransactionKey key) {
            this.key = key;
        }
    }

    private final Map<TransactionKey, Watch> byKey = new HashMap<>();
    private final int[] keysInSlot = new int[SLOTS];

    /** Ended watches stay here until they come first, or are a fifth of the queue. */
    private final Queue<Watch> byClosing = new PriorityQueue<>((left, right) -> left.key.compareTo(right.key));

    boolean isEmpty() {
        return byKey.isEmpty();
    }

    /** Returns the key whose window closes first. */
    TransactionKey firstKey() {
        while (byClosing.element().watchers.isEmpty()) {
            byClosing.remove();
        }
        return byClosing.element().key;
    }

    /** Whether a watch's window may have closed. It looks at no more than one, which may have ended. */
    boolean mayHaveClosed(Predicate<TransactionKey> isClosed) {
        return !isEmpty() && isClosed.test(byClosing.element().key);
    }

    /** Returns false if that connection was watching the key already. */
    boolean add(TransactionKey key, ConnectionWatches watcher) {
        Watch watch = byKey.computeIfAbsent(key, Watch::new);
        if (watch.watchers.isEmpty()) {
            if (4L * byClosing.size() > 5L * byKey.size()) {
                byClosing.removeIf(other -> other.watchers.isEmpty());
            }
            byClosing.add(watch);
            keysInSlot[slotOf(key.bodyHash().word0())]++;
        }
        return watcher.open.add(watch) && watch.watchers.add(watcher);
    }

    /** Ends all the watches of a connection. */
    void remove(ConnectionWatches watcher) {
        watcher.open.forEach(watch -> leave(watch, watcher));
    }

    /** The connection waits for that transaction no more. */
    void leave(Watch watch, ConnectionWatches watcher) {
        watch.watchers.remove(watcher);
        if (watch.watchers.isEmpty()) {
            removeAll(watch.key);
        }
    }

    /** Ends the watch of this key, if there is one, and returns its watchers. */
    List<ConnectionWatches> removeAll(TransactionKey key) {
        Watch watch = byKey.remove(key);
        if (watch == null) {
            return List.of();
        }
        keysInSlot[slotOf(key.bodyHash().word0())]--;
        List<ConnectionWatches> watchers = List.copyOf(watch.watchers);
        watchers.forEach(watcher -> watcher.open.remove(watch));
        watch.watchers.clear();
        return watchers;
    }

    /** Ends the watch of each of these results, and makes the result due to its watchers. */
    void concludeAmong(PackedResults results) {
        for (int position = 0; position < results.count() && !isEmpty(); position++) {
            if (keysInSlot[slotOf(results.bodyHash(position).word0())] > 0) {
                long place = new ResultLocation(results.height(), position).pack();
                removeAll(results.get(position).key()).forEach(watcher -> watcher.due.add(place));
            }
        }
    }

    private static int slotOf(long hashWord) {
        return (int) hashWord & (SLOTS - 1);
    }
}
