package granary.gateway.access;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the requests that depend on routes' owners. A request takes one place, and counts at each of its owners. The
 * owners share the places as callers do, so that a slow one cannot take them all. Callers share each owner's part in the
 * same way, and its last place is only for a caller that has none there. Whatever one caller holds, by however many
 * routes, another can get a place at any owner.
 */
public final class OwnerPlaces {
    private record Use(String owner, String caller) {}

    private final int places;
    private final Map<String, Integer> byOwner = new HashMap<>();
    private final Map<String, Integer> byCaller = new HashMap<>();
    private final Map<Use, Integer> byUse = new HashMap<>();
    private int free;

    public OwnerPlaces(int places) {
        this.places = places;
        free = places;
    }

    /** Takes a request's place, for its first owner. */
    public synchronized boolean tryTake(String owner, String caller) {
        if (!tryCount(new Use(owner, caller), free, byCaller.getOrDefault(caller, 0))) {
            return false;
        }
        byCaller.merge(caller, 1, Integer::sum);
        free--;
        return true;
    }

    /** Counts a request that has its place at a further owner, if it could have had the place for that one. */
    public synchronized boolean tryAdd(String owner, String caller) {
        return tryCount(new Use(owner, caller), free + 1, byCaller.getOrDefault(caller, 1) - 1);
    }

    /** Gives back a request's place, and names all the owners at which it counted. */
    public synchronized void giveBack(Iterable<String> owners, String caller) {
        for (String owner : owners) {
            decrement(byOwner, owner);
            decrement(byUse, new Use(owner, caller));
        }
        decrement(byCaller, caller);
        free++;
    }

    /** What is held at other owners shrinks an owner's part, except for a caller that holds little itself. */
    private boolean tryCount(Use use, int freePlaces, int callersPlaces) {
        int atOwner = byOwner.getOrDefault(use.owner, 0);
        int room = 2 * callersPlaces < freePlaces
                ? Math.ceilDiv(2 * places, 3) - atOwner
                : Math.ceilDiv(2 * freePlaces - atOwner, 3);
        int count = byUse.getOrDefault(use, 0);
        boolean fair = count == 0 ? room > 0 : room > 1 && count < 2 * room;
        if (!fair || callersPlaces > 2 * freePlaces) {
            return false;
        }
        byOwner.merge(use.owner, 1, Integer::sum);
        byUse.merge(use, 1, Integer::sum);
        return true;
    }

    private static <K> void decrement(Map<K, Integer> counts, K key) {
        counts.computeIfPresent(key, (_, count) -> count == 1 ? null : count - 1);
    }
}
