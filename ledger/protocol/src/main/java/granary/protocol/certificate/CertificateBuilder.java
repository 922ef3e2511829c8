package granary.protocol.certificate;

import granary.protocol.certificate.AvailabilityCertificate.Group;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Committee;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Builds an availability certificate, one batch at a time, from the acknowledgements that add least to its size. It
 * checks no signature.
 */
public final class CertificateBuilder {
    /** An acknowledgement, reduced to what a certificate keeps of it. */
    public record Part(List<Hash> ids, int holder, Signature signature) {
        public static Part of(Acknowledgement acknowledgement) {
            return new Part(acknowledgement.ids(), acknowledgement.holder(), acknowledgement.signature());
        }
    }

    /** A batch id that occurs in acknowledgements, with the holders that have acknowledged it. */
    private static final class Name {
        final Hash id;
        final BitSet holders = new BitSet();
        int holderCount;

        /** The holders that have an acknowledgement of it in the certificate. */
        final BitSet signers = new BitSet();

        boolean inTable;
        int pricedIn;

        Name(Hash id) {
            this.id = id;
        }
    }

    /** The acknowledgements that name the same batches, and those of them that are in the certificate. */
    private static final class Listing {
        final Name[] names;
        final SortedMap<Integer, Signature> taken = new TreeMap<>();
        int pricedIn;

        Listing(Name[] names) {
            this.names = names;
        }
    }

    /**
     * A candidate acknowledgement, ranked by how many rare ids it would add. In a tie the one that names more batches
     * wins, since it will serve more of the batches to come.
     */
    private record Priced(Part part, Listing listing, int rareNames) implements Comparable<Priced> {
        @Override
        public int compareTo(Priced other) {
            return rareNames != other.rareNames
                    ? rareNames - other.rareNames
                    : other.listing.names.length - listing.names.length;
        }
    }

    private final int quorum;
    private final int maxBytes;
    private final Map<Hash, SignedHeader> batches = new LinkedHashMap<>();
    private final List<Part> parts = new ArrayList<>();
    private final List<Name> table = new ArrayList<>();
    private final List<Listing> groups = new ArrayList<>();

    // A leader offers the same parts for batch after batch, within its deadline, so each is indexed only once.
    private final IdentityHashMap<Part, Listing> listingOfPart = new IdentityHashMap<>();
    private final Map<List<Hash>, Listing> listings = new HashMap<>();
    private final Map<Hash, Name> names = new HashMap<>();
    private int pricings;
    private int bytes = AvailabilityCertificate.EMPTY_BYTES;

    public CertificateBuilder(Committee storage) {
        quorum = storage.quorum();
        maxBytes = AvailabilityCertificate.maxBytes(storage);
    }

    /**
     * Adds a batch, unless it is already in the certificate, lacks a quorum, or does not fit. The first batch always
     * fits.
     *
     * @param candidates acknowledgements that name the batch, at most one from each holder
     */
    public boolean add(SignedHeader signed, Collection<Part> candidates) {
        return add(signed, candidates, maxBytes);
    }

    /**
     * Adds a batch only if it takes at most {@code allowedBytes}. A batch that lacks too many signatures for that is
     * refused without a look at its candidates, so a leader can afford to offer every waiting batch repeatedly.
     */
    public boolean add(SignedHeader signed, Collection<Part> candidates, int allowedBytes) {
        return add(signed, signed.header().id(), candidates, allowedBytes);
    }

    /** Adds a batch whose id the caller already has, which saves hashing the header. */
    public boolean add(SignedHeader signed, Hash id, Collection<Part> candidates, int allowedBytes) {
        if (candidates.size() < quorum || batches.containsKey(id)) {
            return false;
        }
        BitSet signers = nameOf(id).signers;
        int lacking = Math.max(0, quorum - signers.cardinality());
        int roomBytes = Math.min(allowedBytes, maxBytes - bytes);
        int leastBytes =
                AvailabilityCertificate.HEADER_BYTES - Hash.BYTES + lacking * AvailabilityCertificate.SIGNATURE_BYTES;
        if (leastBytes > roomBytes) {
            return false;
        }
        List<Priced> more = lacking == 0 ? List.of() : cheapest(candidates, signers, lacking);
        int moreBytes = leastBytes + bytesOfNames(more);
        if (moreBytes > roomBytes) {
            return false;
        }
        bytes += moreBytes;
        batches.put(id, signed);
        more.forEach(this::take);
        return true;
    }

    /** Whether an acknowledgement that is in the certificate names the batch. */
    public boolean mentions(Hash batch) {
        Name name = names.get(batch);
        return name != null && name.inTable;
    }

    /** The length of the encoding so far. */
    public int bytes() {
        return bytes;
    }

    /** The acknowledgements that are in the certificate so far. */
    public List<Part> parts() {
        return List.copyOf(parts);
    }

    public AvailabilityCertificate build() {
        List<Hash> others = table.stream()
                .map(name -> name.id)
                .filter(id -> !batches.containsKey(id))
                .toList();
        var places = new HashMap<Hash, Integer>();
        batches.keySet().forEach(id -> places.put(id, places.size()));
        others.forEach(id -> places.put(id, places.size()));
        List<Group> built = groups.stream()
                .map(group -> new Group(
                        Arrays.stream(group.names)
                                .map(name -> places.get(name.id))
                                .toList(),
                        CommitteeSignatures.of(group.taken)))
                .toList();
        return new AvailabilityCertificate(List.copyOf(batches.values()), others, built);
    }

    private List<Priced> cheapest(Collection<Part> candidates, BitSet signers, int count) {
        var unused = new ArrayList<Part>();
        for (Part part : candidates) {
            if (!signers.get(part.holder())) {
                // Every part is indexed before any is priced, since an id's rarity depends on the other parts.
                listingOf(part);
                unused.add(part);
            }
        }
        var priced = new ArrayList<Priced>();
        for (Part part : unused) {
            Listing listing = listingOf(part);
            priced.add(new Priced(part, listing, rareNamesIn(listing)));
        }
        Collections.sort(priced);
        return priced.subList(0, count);
    }

    /**
     * Counts the rare ids. An id that over half of a quorum names is not rare, because it is almost sure to enter the
     * table.
     */
    private int rareNamesIn(Listing listing) {
        int rare = 0;
        for (Name name : listing.names) {
            rare += name.inTable || 2 * name.holderCount > quorum ? 0 : 1;
        }
        return rare;
    }

    private int bytesOfNames(List<Priced> more) {
        pricings++;
        int total = 0;
        for (Priced priced : more) {
            Listing listing = priced.listing();
            if (listing.taken.isEmpty() && listing.pricedIn != pricings) {
                listing.pricedIn = pricings;
                total += Group.bytesBeforeSignatures(listing.names.length);
                for (Name name : listing.names) {
                    total += name.inTable || name.pricedIn == pricings ? 0 : Hash.BYTES;
                    name.pricedIn = pricings;
                }
            }
        }
        return total;
    }

    private void take(Priced priced) {
        Listing listing = priced.listing();
        if (listing.taken.isEmpty()) {
            groups.add(listing);
            for (Name name : listing.names) {
                if (!name.inTable) {
                    name.inTable = true;
                    table.add(name);
                }
            }
        }
        for (Name name : listing.names) {
            name.signers.set(priced.part().holder());
        }
        listing.taken.put(priced.part().holder(), priced.part().signature());
        parts.add(priced.part());
    }

    private Listing listingOf(Part part) {
        Listing listing = listingOfPart.get(part);
        if (listing == null) {
            listing = listings.computeIfAbsent(part.ids(), this::newListing);
            listingOfPart.put(part, listing);
            for (Name name : listing.names) {
                name.holderCount += name.holders.get(part.holder()) ? 0 : 1;
                name.holders.set(part.holder());
            }
        }
        return listing;
    }

    private Listing newListing(List<Hash> ids) {
        var named = new Name[ids.size()];
        Arrays.setAll(named, i -> nameOf(ids.get(i)));
        return new Listing(named);
    }

    private Name nameOf(Hash id) {
        return names.computeIfAbsent(id, Name::new);
    }
}
