package granary.execution.supply;

import granary.protocol.batch.Piece;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.StorageMessage.Pieces;
import java.util.LinkedHashMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Pieces that holders sent unasked, before their batch had a certificate. Nothing here has been checked. Each holder has
 * its own few places and its oldest piece makes room, so a liar can push out only its own.
 */
final class EarlyPieces {
    private static final int MAX_PIECES_EACH = 32;
    private static final int MAX_BYTES_EACH = 1 << 20;

    /** Longer than any true path, so that a path cannot take the memory that its piece does not. */
    private static final int MAX_PATH_HASHES = 8;

    private static final class Tray {
        final LinkedHashMap<Hash, Piece> byBatch = new LinkedHashMap<>();
        int bytes;
    }

    private final SortedMap<NodeId, Tray> trays = new TreeMap<>();
    private long bytes;

    void keep(NodeId holder, Pieces offered) {
        if (offered.pieces().size() != 1
                || offered.pieces().getFirst().path().siblings().size() > MAX_PATH_HASHES) {
            return;
        }
        Piece piece = offered.pieces().getFirst();
        Tray tray = trays.computeIfAbsent(holder, _ -> new Tray());
        bytes -= tray.bytes;
        if (tray.byBatch.putIfAbsent(offered.batch(), piece) == null) {
            tray.bytes += piece.data().length();
        }
        while (tray.byBatch.size() > MAX_PIECES_EACH || tray.bytes > MAX_BYTES_EACH) {
            tray.bytes -= tray.byBatch.pollFirstEntry().getValue().data().length();
        }
        bytes += tray.bytes;
    }

    long bytes() {
        return bytes;
    }

    SortedMap<NodeId, Piece> take(Hash batch) {
        var byHolder = new TreeMap<NodeId, Piece>();
        trays.forEach((holder, tray) -> {
            Piece piece = tray.byBatch.remove(batch);
            if (piece != null) {
                tray.bytes -= piece.data().length();
                bytes -= piece.data().length();
                byHolder.put(holder, piece);
            }
        });
        return byHolder;
    }
}
