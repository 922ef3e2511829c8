package granary.backoffice.iso20022;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.util.List;
import java.util.Optional;

/**
 * A parsed {@code pain.001} payment file, as {@link Pain001} returns it.
 *
 * @param messageName such as {@code pain.001.001.09}
 * @param miscount the rejection, if the file's counts or control sums disagree with its payments
 * @param oldDigest its digest as version 0.2 computed it
 */
public record PaymentInitiation(
        String messageName,
        String messageId,
        List<CreditTransfer> transfers,
        Optional<Rejection> miscount,
        Hash oldDigest) {
    /**
     * Hashes the payments alone, so a file with other spacing, another creation time or other addresses has the same
     * digest.
     */
    public Hash digest() {
        return HashDomain.LEAF.hash(new LayoutWriter().each(transfers).toArray());
    }
}
