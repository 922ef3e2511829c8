package granary.storage.pack;

import granary.protocol.certificate.SignedHeader;
import granary.protocol.chain.Block;
import granary.protocol.codec.Bytes;
import granary.protocol.message.StorageMessage.PackPlace;
import granary.storage.store.StoredPiece;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Obtains from other nodes what this node should have of ordered batches. */
public interface PieceSource {
    /** What an old pack has where this node's piece belongs. It has no path, and may be zeros or false. */
    record Unproven(PackPlace place, Bytes data) {}

    /**
     * A timely batch, by its place in a final block whose certificate has not been verified.
     *
     * @param unproven is null unless that part of the old pack is sound
     */
    record Wanted(Block block, int place, @Nullable Unproven unproven) {
        public SignedHeader signedHeader() {
            return block.certificate().batches().get(place);
        }
    }

    /**
     * Calls back once, in a later event, with one holding for each batch, in order. That has no piece only if the block's
     * certificate is false. The list must not be empty, and the caller bounds how many calls it has open.
     */
    void obtain(List<Wanted> batches, Consumer<List<StoredPiece>> done);

    /** Begins a fetch of so many bytes in a later event. On a crowded machine it waits for the rate that all repairing nodes share. */
    void whenUncrowded(long bytes, Runnable begin);

    /** No open call is answered. */
    void cancelAll();
}
