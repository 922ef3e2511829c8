package granary.protocol.dispersal;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Principal;
import granary.protocol.message.StorageMessage.Store;
import granary.protocol.port.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds pieces that a holder has missed, by the peer that each is for or from. Nothing depends on them: they only save the
 * holder from rebuilding each out of twenty others. The peer with the most gives way, so none can push out a smaller share.
 */
public final class PieceBacklog {
    /** A disperser keeps missed pieces of this total size for the holders that are away, and a holder as much until it stores them. */
    private static final int MAX_BYTES = 16 << 20;

    /** A missed piece is kept for this long at either end. */
    private static final long KEPT_MILLIS = 90_000;

    /** About the memory of a piece's header, path and objects. */
    private static final int OVERHEAD_BYTES = 1024;

    /** A path is charged too, since nobody has checked its length. */
    private static final int BYTES_PER_HASH = 64;

    private record Kept(Store store, long untilMillis) {}

    private static final class Share {
        final LinkedHashMap<Hash, Kept> oldestFirst = new LinkedHashMap<>();
        int bytes;
    }

    private final Clock clock;
    private final Map<Principal, Share> shares = new LinkedHashMap<>();
    private int bytes;

    public PieceBacklog(Clock clock) {
        this.clock = clock;
    }

    public void add(Principal peer, Store store) {
        Share share = shares.computeIfAbsent(peer, _ -> new Share());
        var kept = new Kept(store, clock.steadyMillis() + KEPT_MILLIS);
        if (share.oldestFirst.putIfAbsent(store.signedHeader().header().id(), kept) == null) {
            charge(share, bytesOf(store));
        }
        while (bytes > MAX_BYTES) {
            removeOldest(Collections.max(shares.values(), Comparator.comparingInt(each -> each.bytes)));
        }
    }

    public @Nullable Store take(Principal peer, Hash batch) {
        Share share = shares.get(peer);
        Kept kept = share == null ? null : share.oldestFirst.remove(batch);
        if (share == null || kept == null) {
            return null;
        }
        charge(share, -bytesOf(kept.store));
        return kept.store;
    }

    /** Takes the peer's oldest pieces, until they have this size. */
    List<Store> takeOldest(Principal peer, int enoughBytes) {
        var taken = new ArrayList<Store>();
        Share share = shares.get(peer);
        for (int before = bytes; share != null && share.bytes > 0 && before - bytes < enoughBytes; ) {
            taken.add(removeOldest(share));
        }
        return taken;
    }

    public void forgetOld() {
        for (Share share : shares.values()) {
            while (share.bytes > 0 && share.oldestFirst.firstEntry().getValue().untilMillis <= clock.steadyMillis()) {
                removeOldest(share);
            }
        }
        shares.values().removeIf(share -> share.bytes == 0);
    }

    List<Principal> peers() {
        return List.copyOf(shares.keySet());
    }

    private Store removeOldest(Share share) {
        Store store = share.oldestFirst.pollFirstEntry().getValue().store;
        charge(share, -bytesOf(store));
        return store;
    }

    private void charge(Share share, int change) {
        share.bytes += change;
        bytes += change;
    }

    private static int bytesOf(Store store) {
        return OVERHEAD_BYTES
                + store.piece().data().length()
                + BYTES_PER_HASH * store.piece().path().siblings().size();
    }
}
