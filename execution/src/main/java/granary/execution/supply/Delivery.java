package granary.execution.supply;

import granary.execution.ledger.Instructions;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.crypto.Hash;
import granary.protocol.verify.Fault;
import org.jspecify.annotations.Nullable;

/** One certificate on its way to becoming transactions. */
final class Delivery {
    final AvailabilityCertificate certificate;
    final Hash batch;

    /** Null until the verdict. Empty if the certificate is invalid or the batch void. */
    @Nullable
    Instructions transactions;

    /** What was wrong with the certificate itself. */
    @Nullable
    Fault fault;

    boolean abandoned;

    Delivery(AvailabilityCertificate certificate) {
        this.certificate = certificate;
        this.batch = certificate.batch();
    }
}
