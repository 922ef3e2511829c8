package granary.execution.supply;

import granary.execution.ledger.PackedTransactions;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.chain.BlockHeader;
import granary.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The progress of one batch as it is fetched, decoded and checked. Blocks that name the same batch share its delivery.
 *
 * <p>A delivery is in one of three states.
 *
 * <ul>
 *   <li><b>Prefetching:</b> it is being checked from pieces that were forwarded or fetched early, and no final block names it yet. It becomes
 *       awaited or checked, or it is dropped if those pieces were false or it is never ordered.
 *   <li><b>Awaited:</b> a final block names it, and it is being fetched and checked. A batch that was not prefetched
 *       begins here. It becomes checked.
 *   <li><b>Checked:</b> it has its transactions, or none if it is void. This state is final.
 * </ul>
 */
final class BatchDelivery {
    final Hash batch;

    /** This is null until a finalized block with a valid certificate names the batch. */
    @Nullable
    CertifiedBatch certified;

    /** When it was queued to be checked ahead of its block, if it was. */
    @Nullable
    Long queuedMillis;

    long orderedMillis;
    /** This is null until that block has come. */
    @Nullable
    BlockHeader block;

    /** Whether {@link EarlyFetcher} has begun to fetch the batch, and has not got it. */
    boolean lacksPieces;

    /** The transactions are null until the verdict, and empty if the batch is void. */
    @Nullable
    PackedTransactions transactions;

    BatchDelivery(Hash batch) {
        this.batch = batch;
    }
}
