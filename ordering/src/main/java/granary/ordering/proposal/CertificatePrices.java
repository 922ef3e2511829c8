package granary.ordering.proposal;

import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Committee;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Estimates the room that a batch needs in a certificate, from the cheapest quorum of the acknowledgements that this node
 * has itself received. It never looks at a certificate, because a leader may pad that as it likes. Byzantine holders
 * cannot raise a price either, since the honest ones make a quorum without them.
 *
 * @param acknowledgementsOf at most one from each holder
 * @param isCertified whether a quorum has acknowledged the batch with that id
 */
record CertificatePrices(
        Committee storage, Function<SignedHeader, List<Part>> acknowledgementsOf, Predicate<Hash> isCertified) {
    /** An acknowledgement that has not come here counts as a bare signature. */
    long bytesFor(SignedHeader batch) {
        List<Part> parts = acknowledgementsOf.apply(batch);
        var holdersOfList = new HashMap<List<Hash>, Integer>();
        parts.forEach(part -> holdersOfList.merge(part.ids(), 1, Integer::sum));
        var holdersOfId = new HashMap<Hash, Integer>();
        holdersOfList.forEach((ids, holders) -> ids.forEach(id -> holdersOfId.merge(id, holders, Integer::sum)));
        var bytesOfList = new HashMap<List<Hash>, Long>();
        long received = parts.stream()
                .mapToLong(part -> bytesOfList.computeIfAbsent(part.ids(), ids -> shareOf(ids, holdersOfId)))
                .sorted()
                .limit(storage.quorum())
                .sum();
        return received + (long) Math.max(0, storage.quorum() - parts.size()) * Signature.BYTES;
    }

    /**
     * The certified batches that more than f holders name together share a signature, and the room for its other ids.
     * Holders that name the same id share the room for it.
     */
    private long shareOf(List<Hash> ids, Map<Hash, Integer> holdersOfId) {
        long bytes = Signature.BYTES;
        int sharers = 0;
        for (Hash id : ids) {
            int holders = holdersOfId.getOrDefault(id, 1);
            if (holders > storage.faults() && isCertified.test(id)) {
                sharers++;
            } else {
                bytes += Hash.BYTES / holders;
            }
        }
        return Math.ceilDiv(bytes, Math.max(1, sharers));
    }
}
