package granary.gateway.access;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the requests that depend on routes' owners. The owners share the places as callers do, so that a slow one
 * cannot take them all. Callers share each owner's part in the same way, and its last place is only for a caller that
 * has none there.
 */
public final class OwnerPlaces {
    private record Use(String owner, String caller) {}

    private final FairConcurrencyLimit owners;
    private final Map<Use, Integer> held = new HashMap<>();

    public OwnerPlaces(int places) {
        owners = new FairConcurrencyLimit(places);
    }

    public synchronized boolean tryTake(String owner, String caller) {
        var use = new Use(owner, caller);
        int count = held.getOrDefault(use, 0);
        int room = owners.roomFor(owner);
        boolean fair = count == 0 || (room > 1 && count < 2 * room);
        if (!fair || !owners.tryTake(owner)) {
            return false;
        }
        held.put(use, count + 1);
        return true;
    }

    public synchronized void giveBack(String owner, String caller) {
        held.computeIfPresent(new Use(owner, caller), (_, count) -> count == 1 ? null : count - 1);
        owners.giveBack(owner);
    }
}
