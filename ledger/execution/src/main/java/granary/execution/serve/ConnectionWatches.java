package granary.execution.serve;

import granary.execution.ledger.dedup.IdStatus;
import granary.execution.ledger.history.ResultLocation;
import granary.protocol.genesis.ClientId;
import granary.protocol.message.ClientMessage;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The transactions that one client connection is watching. Each watch is in one of six sets, according to what it is
 * waiting for.
 *
 * <p>A new watch is {@code unsearched} if its id is older than the id window, and is otherwise {@code open}, unless it
 * can be concluded at once.
 *
 * <ul>
 *   <li>{@code open} or {@code unsearched} to {@code due}, when its body is found to have run.
 *   <li>{@code open} or {@code unsearched} to {@code absent}, when its window has closed and nothing used its id.
 *   <li>{@code open} or {@code unsearched} to both {@code displaced} and {@code due}, when its window has closed and
 *       another body used its id.
 *   <li>{@code unsearched} to {@code pruned}, when this node no longer keeps its window. A search then answers or concludes it.
 *   <li>It leaves {@code due}, {@code absent} or {@code displaced} when the answer is sent, and any set when the
 *       connection ends or the member needs its place.
 * </ul>
 */
final class ConnectionWatches {

    final ClientId client;

    /** These transactions have not run, and their windows are still open. */
    final SequencedSet<OpenWatches.Watch> open = new LinkedHashSet<>();

    /** These ids are older than the id window, so they must be looked up on disk. */
    final NavigableSet<TransactionKey> unsearched = new TreeSet<>(TransactionKey.BY_CLOSING);

    /** These ids' windows must be read from the peers. */
    final NavigableSet<TransactionKey> pruned = new TreeSet<>(TransactionKey.BY_CLOSING);

    /** These windows closed with nothing run, and this node has yet to sign their absence. */
    final NavigableSet<TransactionKey> absent = new TreeSet<>(TransactionKey.BY_CLOSING);

    /**
     * These windows closed with another body run under the id. That body's result is due, and this node has yet to sign
     * the displacement.
     */
    final NavigableSet<TransactionKey> displaced = new TreeSet<>(TransactionKey.BY_CLOSING);

    /** The packed locations of results that are waiting for a seal, or for room on the link. */
    final NavigableSet<Long> due = new TreeSet<>();

    /** How many watches the member's quota has been charged for. */
    int charged;

    ConnectionWatches(ClientId client) {
        this.client = client;
    }

    int size() {
        return open.size() + unsearched.size() + pruned.size() + absent.size() + displaced.size() + due.size();
    }

    /** Drops the oldest watch of the largest set. */
    void dropOldest(OpenWatches allOpen) {
        NavigableSet<?> largest = Collections.max(
                List.of(unsearched, pruned, absent, displaced, due), Comparator.comparingInt(Set::size));
        if (open.size() > largest.size()) {
            allOpen.leave(open.removeFirst(), this);
        } else {
            largest.removeFirst();
        }
    }

    /** Records the outcome of a watch whose window has closed, or whose body has run. */
    void conclude(TransactionKey key, IdStatus idStatus) {
        switch (idStatus) {
            case IdStatus.Ran(ResultLocation place) -> due.add(place.pack());
            case IdStatus.IdUsed(ResultLocation place) -> {
                due.add(place.pack());
                displaced.add(key);
            }
            case IdStatus.None() -> absent.add(key);
        }
    }

    /** Takes as many due results as fit in one message, as positions by height. */
    SortedMap<Long, List<Integer>> takeDue(long firstHeight, long lastHeight, int maxBlocks) {
        var taken = new TreeMap<Long, List<Integer>>();
        Iterator<Long> places =
                due.tailSet(new ResultLocation(firstHeight, 0).pack()).iterator();
        for (int count = 0; count < ClientMessage.MAX_ITEMS && places.hasNext(); count++) {
            ResultLocation place = ResultLocation.unpack(places.next());
            if (place.height() > lastHeight || (taken.size() == maxBlocks && !taken.containsKey(place.height()))) {
                break;
            }
            places.remove();
            taken.computeIfAbsent(place.height(), _ -> new ArrayList<>()).add(place.position());
        }
        return taken;
    }

    static List<TransactionKey> take(NavigableSet<TransactionKey> keys, int most) {
        List<TransactionKey> taken = keys.stream().limit(most).toList();
        taken.forEach(keys::remove);
        return taken;
    }
}
