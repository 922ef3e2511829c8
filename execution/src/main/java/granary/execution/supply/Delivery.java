package granary.execution.supply;

import granary.execution.ledger.Instructions;
import granary.protocol.certificate.CertifiedBatch;
import granary.protocol.crypto.Hash;
import org.jspecify.annotations.Nullable;

/** One batch on its way to becoming transactions. Blocks that name the same batch share its delivery. */
final class Delivery {
    final Hash batch;

    /** Null until a finalized block with a valid certificate names the batch. */
    @Nullable
    CertifiedBatch certified;

    long orderedMillis;

    /** Null until the verdict, and empty if the batch is void. */
    @Nullable
    Instructions transactions;

    Delivery(Hash batch) {
        this.batch = batch;
    }
}
