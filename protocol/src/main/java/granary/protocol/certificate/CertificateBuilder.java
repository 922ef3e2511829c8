package granary.protocol.certificate;

import granary.protocol.certificate.AvailabilityCertificate.Group;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signatures;
import granary.protocol.genesis.Committee;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Puts a certificate together, one batch at a time, from the acknowledgements that add least to its size. It checks no
 * signature.
 */
public final class CertificateBuilder {
    /** An acknowledgement, reduced to what a certificate keeps of it. */
    public record Part(List<Hash> ids, int holder, Signature signature) {
        public static Part of(Acknowledgement acknowledgement) {
            return new Part(acknowledgement.ids(), acknowledgement.holder(), acknowledgement.signature());
        }

        /** A signature all but identifies a part, and is quicker to hash than its ids. */
        @Override
        public int hashCode() {
            return signature.hashCode();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Part that
                    && holder == that.holder
                    && signature.equals(that.signature)
                    && ids.equals(that.ids);
        }
    }

    private record Priced(Part part, long newIds) {}

    private final int quorum;
    private final int maxBytes;
    private final Map<Hash, SignedHeader> batches = new LinkedHashMap<>();
    private final Set<Hash> named = new LinkedHashSet<>();
    private final Set<Part> parts = new LinkedHashSet<>();
    private final Map<List<Hash>, SortedMap<Integer, Signature>> groups = new LinkedHashMap<>();
    private int bytes = AvailabilityCertificate.EMPTY_BYTES;

    public CertificateBuilder(Committee storage) {
        quorum = storage.quorum();
        maxBytes = AvailabilityCertificate.maxBytes(storage);
    }

    /**
     * Changes nothing if the batch is already in, lacks a quorum, or does not fit. The first batch always fits.
     *
     * @param candidates acknowledgements that name the batch, at most one from each holder
     */
    public boolean add(SignedHeader signed, Collection<Part> candidates) {
        return add(signed, candidates, maxBytes);
    }

    /** The same, but only if the batch adds no more than so many bytes. */
    public boolean add(SignedHeader signed, Collection<Part> candidates, int allowedBytes) {
        Hash id = signed.header().id();
        if (candidates.size() < quorum || batches.containsKey(id)) {
            return false;
        }
        List<Part> more = cheapestToComplete(candidates);
        int moreBytes = AvailabilityCertificate.HEADER_BYTES - Hash.BYTES + bytesOf(more);
        if (moreBytes > allowedBytes || bytes + moreBytes > maxBytes) {
            return false;
        }
        bytes += moreBytes;
        batches.put(id, signed);
        for (Part part : more) {
            parts.add(part);
            named.addAll(part.ids());
            groups.computeIfAbsent(part.ids(), _ -> new TreeMap<>()).put(part.holder(), part.signature());
        }
        return true;
    }

    /** The length of the encoding so far. */
    public int bytes() {
        return bytes;
    }

    /** An equal part of the room for each of so many lanes, and at least enough for a quorum that all signed the same. */
    public int shareOf(int lanes) {
        int names = Acknowledgement.MAX_BATCHES;
        int oneGroup = Group.bytesBeforeSignatures(names)
                + names * Hash.BYTES
                + quorum * AvailabilityCertificate.SIGNATURE_BYTES;
        return Math.max(maxBytes / Math.max(1, lanes), AvailabilityCertificate.HEADER_BYTES + oneGroup);
    }

    /** The acknowledgements that are in the certificate so far. */
    public List<Part> parts() {
        return List.copyOf(parts);
    }

    public AvailabilityCertificate build() {
        List<Hash> others =
                named.stream().filter(id -> !batches.containsKey(id)).toList();
        var places = new HashMap<Hash, Integer>();
        batches.keySet().forEach(id -> places.put(id, places.size()));
        others.forEach(id -> places.put(id, places.size()));
        var built = new ArrayList<Group>();
        groups.forEach((ids, holders) ->
                built.add(new Group(ids.stream().map(places::get).toList(), Signatures.of(holders))));
        return new AvailabilityCertificate(List.copyOf(batches.values()), others, built);
    }

    /** Among equals the fuller acknowledgement is better, since it will serve for more of the batches to come. */
    private List<Part> cheapestToComplete(Collection<Part> candidates) {
        List<Part> unused =
                candidates.stream().filter(part -> !parts.contains(part)).toList();
        int lacking = quorum - (candidates.size() - unused.size());
        if (lacking <= 0) {
            return List.of();
        }
        var mentions = new HashMap<Hash, Integer>();
        candidates.forEach(part -> Set.copyOf(part.ids()).forEach(id -> mentions.merge(id, 1, Integer::sum)));
        // An id that most of the candidates name is as good as in the table already.
        return unused.stream()
                .map(part -> new Priced(
                        part,
                        part.ids().stream()
                                .filter(id -> !named.contains(id) && 2 * mentions.getOrDefault(id, 0) <= quorum)
                                .count()))
                .sorted(Comparator.comparingLong(Priced::newIds)
                        .thenComparingInt(priced -> -priced.part().ids().size()))
                .limit(lacking)
                .map(Priced::part)
                .toList();
    }

    private int bytesOf(List<Part> more) {
        var newIds = new HashSet<Hash>();
        var newGroups = new HashSet<List<Hash>>();
        int total = 0;
        for (Part part : more) {
            total += AvailabilityCertificate.SIGNATURE_BYTES;
            if (!groups.containsKey(part.ids()) && newGroups.add(part.ids())) {
                total += Group.bytesBeforeSignatures(part.ids().size());
                part.ids().stream().filter(id -> !named.contains(id)).forEach(newIds::add);
            }
        }
        return total + newIds.size() * Hash.BYTES;
    }
}
