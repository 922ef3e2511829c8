package granary.storage.pack;

import granary.protocol.batch.Piece;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.chain.Block;
import granary.protocol.stripe.DecodedStripe;
import granary.storage.store.StoredPiece;
import java.util.List;
import java.util.Map;

/** Has a holder's own writer make its files of one volume, from blocks and pieces that are at hand. */
public final class GeneratedPack {
    private GeneratedPack() {}

    public static void write(Packs packs, long volume, List<Block> blocks, Map<BatchHeader, List<Piece>> pieces) {
        var writer = new PackWriter(packs, volume);
        for (int end = blocks.size(), start = end; end > 0; end = start) {
            for (long bytes = 0; start > 0 && bytes < DecodedStripe.FULL_BYTES; ) {
                bytes += Stripe.bytesOf(blocks.get(--start));
            }
            var stripe = new Stripe(blocks.subList(start, end));
            List<StoredPiece> own = stripe.batches().stream()
                    .map(batch -> new StoredPiece(
                            batch, List.of(pieces.get(batch).get(packs.code.pieceOf(packs.seat, batch.id())))))
                    .toList();
            var _ = writer.append(stripe, new StripeShare(own));
        }
        var _ = writer.sync();
        var _ = writer.publish(false);
    }
}
