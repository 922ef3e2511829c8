package granary.ordering.proposal;

import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Committee;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Estimates the room that a batch needs in a certificate, from the cheapest quorum of the acknowledgements that this node
 * has itself received. It never looks at a certificate, because a leader may pad that as it likes. Byzantine holders
 * cannot raise a price either, since the honest ones make a quorum without them.
 *
 * @param acknowledgementsOf at most two from each holder, of which only the cheaper counts
 * @param isSharer whether the batch with that id is certified, and likely to go in the same block
 */
record CertificatePrices(
        Committee storage, Function<SignedHeader, List<Part>> acknowledgementsOf, Predicate<Hash> isSharer) {
    /** The cheapest quorum of a batch's acknowledgements, and the batch's share of the room that they take. */
    record Quote(List<Part> parts, long bytes) {}

    private record Priced(Part part, long bytes) {}

    /** The prices of batches that have a block to themselves. */
    CertificatePrices unshared() {
        return new CertificatePrices(storage, acknowledgementsOf, _ -> false);
    }

    long bytesFor(SignedHeader batch) {
        return quote(batch).bytes();
    }

    /** An acknowledgement that has not come here counts as a bare signature. */
    Quote quote(SignedHeader batch) {
        List<Part> parts = acknowledgementsOf.apply(batch);
        var holdersOfList = new HashMap<List<Hash>, Integer>();
        parts.forEach(part -> holdersOfList.merge(part.ids(), 1, Integer::sum));
        var holdersOfId = new HashMap<Hash, Integer>();
        holdersOfList.forEach((ids, holders) -> ids.forEach(id -> holdersOfId.merge(id, holders, Integer::sum)));
        var bytesOfList = new HashMap<List<Hash>, Long>();
        var counted = new HashSet<Integer>();
        List<Priced> cheapest = parts.stream()
                .map(part ->
                        new Priced(part, bytesOfList.computeIfAbsent(part.ids(), ids -> shareOf(ids, holdersOfId))))
                .sorted(Comparator.comparingLong(Priced::bytes))
                .filter(priced -> counted.add(priced.part().holder()))
                .limit(storage.quorum())
                .toList();
        return new Quote(
                cheapest.stream().map(Priced::part).toList(),
                cheapest.stream().mapToLong(Priced::bytes).sum()
                        + (long) (storage.quorum() - cheapest.size()) * Signature.BYTES);
    }

    /**
     * The sharers share a signature and the room for its other ids, each as far as a quorum names it together
     * with this one. Holders that name the same id share the room for it, unless it is a sharer that more than f name.
     */
    private long shareOf(List<Hash> ids, Map<Hash, Integer> holdersOfId) {
        int quorum = storage.quorum();
        long bytes = Signature.BYTES;
        int sharedSignatures = 0;
        for (Hash id : ids) {
            int holders = holdersOfId.getOrDefault(id, 1);
            boolean shares = isSharer.test(id);
            sharedSignatures += shares && 2 * holders > storage.faults() ? Math.min(holders, quorum) : 0;
            bytes += shares && holders > storage.faults() ? 0 : Hash.BYTES / holders;
        }
        return Math.ceilDiv(bytes * quorum, Math.max(quorum, sharedSignatures));
    }
}
