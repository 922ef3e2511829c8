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
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Buffers the pieces that holders forward before their batch is ordered. No hash or signature here has been checked.
 * Each holder has its own quota, in which its oldest piece is evicted first, so a Byzantine holder can evict only its
 * own.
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

    private static final class Share {
        final LinkedHashMap<Hash, Piece> oldestFirst = new LinkedHashMap<>();
        int bytes;
    }

    private final BatchCode code;
    private final int faultyHolders;
    private final Map<NodeId, Share> shares = new HashMap<>();
    private final Map<Hash, SortedMap<NodeId, Piece>> byBatch = new HashMap<>();
    private long bytes;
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

    /** Keeps the piece if it is this holder's own. Returns whether it was the last that its batch lacked. */
    boolean keep(NodeId holder, Hash batch, Store store) {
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
        while (!share.oldestFirst.isEmpty()
                && (share.oldestFirst.size() >= mostPiecesEach
                        || share.bytes + piece.data().length() > mostBytesEach)) {
            drop(holder, share.oldestFirst.firstEntry().getKey());
        }
        share.oldestFirst.put(batch, piece);
        charge(share, piece.data().length());
        SortedMap<NodeId, Piece> pieces = byBatch.computeIfAbsent(batch, _ -> new TreeMap<>());
        pieces.put(holder, piece);
        if (share.bytes > mostDoubtfulBytesEach) {
            dropOldestDoubtful(holder, share);
        }
        return pieces.size() == code.piecesNeeded();
    }

    private void dropOldestDoubtful(NodeId holder, Share share) {
        int doubtfulBytes = 0;
        var excess = new ArrayList<Hash>();
        for (Map.Entry<Hash, Piece> kept : share.oldestFirst.reversed().entrySet()) {
            if (Objects.requireNonNull(byBatch.get(kept.getKey())).size() <= faultyHolders) {
                doubtfulBytes += kept.getValue().data().length();
                if (doubtfulBytes > mostDoubtfulBytesEach) {
                    excess.add(kept.getKey());
                }
            }
        }
        excess.forEach(batch -> drop(holder, batch));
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
        Piece piece = share.oldestFirst.remove(batch);
        if (piece == null) {
            return;
        }
        charge(share, -piece.data().length());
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
