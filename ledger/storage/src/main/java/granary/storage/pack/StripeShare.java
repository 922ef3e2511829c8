package granary.storage.pack;

import granary.protocol.stripe.StripeManifest;
import granary.storage.store.StoredPiece;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a seat writes of one stripe.
 *
 * @param holdings what it has of each batch, in order, which may be nothing
 * @param manifest is null in a ledger that has never pruned
 * @param odd the holdings of the batches that the manifest leaves out
 */
record StripeShare(List<StoredPiece> holdings, @Nullable StripeManifest manifest, List<StoredPiece> odd) {
    StripeShare(List<StoredPiece> holdings) {
        this(holdings, null, List.of());
    }
}
