package granary.execution.supply;

import granary.protocol.batch.BatchCode;
import granary.protocol.batch.Piece;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Store;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Buffers the pieces that holders forward before their batch is ordered. No hash or signature here has been checked.
 * Each holder has its own quota, in which its oldest piece is evicted first, so a Byzantine holder can evict only its
 * own. But an executor that is behind needs its oldest pieces next. It then refuses the new one, and the quota counts as
 * full until it has used the others.
 */
final class ForwardedPieces {
    /** The unordered pieces that are kept from one storage node, at the standard capacity. */
    static final int MAX_PIECES_EACH = 256;
    /**
     * The pieces of unordered batches of this total size are kept from each storage node, at the standard capacity. When
     * messages take four seconds, that is what full blocks carry while a batch waits to be ordered.
     */
    static final int MAX_BATCH_BYTES = 20 << 20;

    /** Of one storage node's pieces, those of batches that only liars may have forwarded have this size in all, at the standard capacity. */
    static final int MAX_DOUBTFUL_BYTES_EACH = 1 << 20;

    /** This is longer than any true Merkle path, and keeps a forged one from taking memory outside the quota. */
    private static final int MAX_PATH_HASHES = 8;

    private record Kept(int bytes, long arrivedMillis) {}

    private static final class Share {
        final LinkedHashMap<Hash, Kept> oldestFirst = new LinkedHashMap<>();
        int bytes;
        boolean isFull;
    }

    private final BatchCode code;
    private final int faultyHolders;
    private final Map<NodeId, Share> shares = new TreeMap<>();
    private final Map<Hash, SortedMap<NodeId, Piece>> byBatch = new HashMap<>();
    private long bytes;
    private long neededAfterMillis = Long.MAX_VALUE;
    private int mostPiecesEach;
    private int mostBytesEach;
    private int mostDoubtfulBytesEach;

    ForwardedPieces(BatchCode code, int faultyHolders, Capacity capacity) {
        this.code = code;
        this.faultyHolders = faultyHolders;
        sizeFor(capacity);
    }

    void sizeFor(Capacity capacity) {
        mostPiecesEach = capacity.scaled(MAX_PIECES_EACH);
        mostBytesEach = capacity.scaled(MAX_BATCH_BYTES) / code.piecesNeeded();
        mostDoubtfulBytesEach = capacity.scaled(MAX_DOUBTFUL_BYTES_EACH);
    }

    /** No piece that arrived after this time is evicted. */
    void needThoseAfter(long wallMillis) {
        neededAfterMillis = wallMillis;
    }

    /** Returns the holders of which a piece has been refused, and whose earlier pieces are still needed. */
    List<NodeId> fullHolders() {
        var full = new ArrayList<NodeId>();
        shares.forEach((holder, share) -> {
            share.isFull &= !share.oldestFirst.isEmpty()
                    && isNeeded(share.oldestFirst.lastEntry().getValue());
            if (share.isFull) {
                full.add(holder);
            }
        });
        return full;
    }

    /** Keeps the piece if it is this holder's own, and has room. Returns whether it was the last that its batch lacked. */
    boolean keep(NodeId holder, Hash batch, Store store, long wallMillis) {
        Piece piece = store.piece();
        if (piece.index() != code.pieceOf(holder.index(), batch)
                || piece.data().length()
                        != code.pieceLength(store.signedHeader().header())
                || piece.path().siblings().size() > MAX_PATH_HASHES) {
            return false;
        }
        Share share = shares.computeIfAbsent(holder, _ -> new Share());
        if (share.oldestFirst.containsKey(batch)) {
            return false;
        }
        share.oldestFirst.put(batch, new Kept(piece.data().length(), wallMillis));
        charge(share, piece.data().length());
        SortedMap<NodeId, Piece> pieces = byBatch.computeIfAbsent(batch, _ -> new TreeMap<>());
        pieces.put(holder, piece);
        while (share.oldestFirst.size() > mostPiecesEach
                || (share.bytes > mostBytesEach && share.oldestFirst.size() > 1)) {
            if (!evict(holder, share, share.oldestFirst.firstEntry().getKey(), batch)) {
                return false;
            }
        }
        for (Hash doubtful : doubtfulExcessOf(share)) {
            if (!evict(holder, share, doubtful, batch)) {
                return false;
            }
        }
        return pieces.size() == code.piecesNeeded();
    }

    /** If the old piece is still needed, this drops the new one in its place, and returns false. */
    private boolean evict(NodeId holder, Share share, Hash old, Hash arrived) {
        boolean refused = isNeeded(Objects.requireNonNull(share.oldestFirst.get(old)));
        share.isFull |= refused;
        drop(holder, refused ? arrived : old);
        return !refused;
    }

    private boolean isNeeded(Kept piece) {
        return piece.arrivedMillis > neededAfterMillis;
    }

    /** Returns the batches whose pieces are over the quota of doubtful ones, oldest first. */
    private List<Hash> doubtfulExcessOf(Share share) {
        if (share.bytes <= mostDoubtfulBytesEach) {
            return List.of();
        }
        int doubtfulBytes = 0;
        var excess = new ArrayList<Hash>();
        for (Map.Entry<Hash, Kept> kept : share.oldestFirst.reversed().entrySet()) {
            if (Objects.requireNonNull(byBatch.get(kept.getKey())).size() <= faultyHolders) {
                doubtfulBytes += kept.getValue().bytes;
                if (doubtfulBytes > mostDoubtfulBytesEach) {
                    excess.add(kept.getKey());
                }
            }
        }
        return excess.reversed();
    }

    boolean has(Hash batch) {
        return byBatch.containsKey(batch);
    }

    /** Returns the batch's pieces by holder, and keeps them. */
    SortedMap<NodeId, Piece> copyOf(Hash batch) {
        return new TreeMap<>(byBatch.getOrDefault(batch, Collections.emptySortedMap()));
    }

    /** Removes the batch's pieces, and returns them by holder. */
    SortedMap<NodeId, Piece> take(Hash batch) {
        SortedMap<NodeId, Piece> pieces = byBatch.remove(batch);
        if (pieces == null) {
            return new TreeMap<>();
        }
        pieces.forEach((holder, piece) -> {
            Share share = shares.computeIfAbsent(holder, _ -> new Share());
            share.oldestFirst.remove(batch);
            charge(share, -piece.data().length());
        });
        return pieces;
    }

    long bytes() {
        return bytes;
    }

    /** Removes the holder's piece of the batch, if it is here. */
    void drop(NodeId holder, Hash batch) {
        Share share = shares.computeIfAbsent(holder, _ -> new Share());
        Kept piece = share.oldestFirst.remove(batch);
        if (piece == null) {
            return;
        }
        charge(share, -piece.bytes);
        byBatch.computeIfPresent(batch, (_, pieces) -> {
            pieces.remove(holder);
            return pieces.isEmpty() ? null : pieces;
        });
    }

    private void charge(Share share, int change) {
        share.bytes += change;
        bytes += change;
    }
}
