package granary.ordering.proposal;

import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Committee;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Estimates the room that a batch needs in a certificate, from the cheapest quorum of the acknowledgements that this node
 * has itself received. It never looks at a certificate, because a leader may pad that as it likes. Byzantine holders
 * cannot raise a price either, since the honest ones make a quorum without them.
 *
 * <p>A price depends only on the acknowledgements, and the batches of one tick mostly have the same ones. So each
 * acknowledgement is indexed once, and each set of them is priced once, however many batches it names.
 */
final class CertificatePrices {
    /** The cheapest quorum of a batch's acknowledgements, and the batch's share of the room that they take. */
    record Quote(List<Part> parts, long bytes) {}

    private record Priced(Part part, long bytes) {}

    private record Quoted(List<Part> received, Quote quote) {}

    /** A batch id that occurs in acknowledgements. Its count of holders is zero except while a price is worked out. */
    private static final class Name {
        final boolean isSharer;
        int holders;

        Name(boolean isSharer) {
            this.isSharer = isSharer;
        }
    }

    /** A list of ids that some holders have signed. The other fields are in use only while a price is worked out. */
    private static final class Listing {
        final Name[] names;
        int holders;
        long bytes;

        Listing(Name[] names) {
            this.names = names;
        }
    }

    private final Committee storage;
    private final Function<SignedHeader, List<Part>> acknowledgementsOf;
    private final Predicate<Hash> isSharer;
    private final Map<Hash, Name> names = new HashMap<>();
    private final Map<List<Hash>, Listing> listings = new HashMap<>();
    private final IdentityHashMap<Part, Listing> listingOfPart = new IdentityHashMap<>();
    private final IdentityHashMap<Part, Quoted> quotedByFirstPart = new IdentityHashMap<>();

    /**
     * The acknowledgements must not change while these prices are in use.
     *
     * @param acknowledgementsOf at most two from each holder, of which only the cheaper counts
     * @param isSharer whether the batch with that id is certified, and likely to go in the same block
     */
    CertificatePrices(
            Committee storage, Function<SignedHeader, List<Part>> acknowledgementsOf, Predicate<Hash> isSharer) {
        this.storage = storage;
        this.acknowledgementsOf = acknowledgementsOf;
        this.isSharer = isSharer;
    }

    Committee storage() {
        return storage;
    }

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
        if (parts.isEmpty()) {
            return cheapestOf(List.of());
        }
        Quoted quoted = quotedByFirstPart.get(parts.getFirst());
        if (quoted == null || !quoted.received().equals(parts)) {
            quoted = new Quoted(parts, cheapestOf(priceEach(parts)));
            quotedByFirstPart.put(parts.getFirst(), quoted);
        }
        return quoted.quote();
    }

    private Quote cheapestOf(List<Priced> cheapestFirst) {
        var counted = new BitSet();
        var quorum = new ArrayList<Part>(storage.quorum());
        long bytes = 0;
        for (Priced priced : cheapestFirst) {
            if (quorum.size() < storage.quorum() && !counted.get(priced.part().holder())) {
                counted.set(priced.part().holder());
                quorum.add(priced.part());
                bytes += priced.bytes();
            }
        }
        return new Quote(quorum, bytes + (long) (storage.quorum() - quorum.size()) * Signature.BYTES);
    }

    private List<Priced> priceEach(List<Part> parts) {
        var ofPart = new Listing[parts.size()];
        var distinct = new ArrayList<Listing>();
        for (int i = 0; i < ofPart.length; i++) {
            ofPart[i] = listingOf(parts.get(i));
            if (ofPart[i].holders++ == 0) {
                distinct.add(ofPart[i]);
            }
        }
        distinct.forEach(listing -> countHolders(listing, listing.holders));
        distinct.forEach(listing -> listing.bytes = shareOf(listing));
        for (Listing listing : distinct) {
            countHolders(listing, -listing.holders);
            listing.holders = 0;
        }
        var each = new ArrayList<Priced>(ofPart.length);
        for (int i = 0; i < ofPart.length; i++) {
            each.add(new Priced(parts.get(i), ofPart[i].bytes));
        }
        each.sort(Comparator.comparingLong(Priced::bytes));
        return each;
    }

    private static void countHolders(Listing listing, int holders) {
        for (Name name : listing.names) {
            name.holders += holders;
        }
    }

    /**
     * The sharers share a signature and the room for its other ids, each as far as a quorum names it together
     * with this one. Holders that name the same id share the room for it, unless it is a sharer that more than f name.
     */
    private long shareOf(Listing listing) {
        int quorum = storage.quorum();
        int faults = storage.faults();
        long bytes = Signature.BYTES;
        int sharedSignatures = 0;
        for (Name name : listing.names) {
            sharedSignatures += name.isSharer && 2 * name.holders > faults ? Math.min(name.holders, quorum) : 0;
            bytes += name.isSharer && name.holders > faults ? 0 : Hash.BYTES / name.holders;
        }
        return Math.ceilDiv(bytes * quorum, Math.max(quorum, sharedSignatures));
    }

    private Listing listingOf(Part part) {
        Listing listing = listingOfPart.get(part);
        if (listing == null) {
            listing = listings.computeIfAbsent(part.ids(), this::newListing);
            listingOfPart.put(part, listing);
        }
        return listing;
    }

    private Listing newListing(List<Hash> ids) {
        var named = new Name[ids.size()];
        for (int i = 0; i < named.length; i++) {
            named[i] = names.computeIfAbsent(ids.get(i), id -> new Name(isSharer.test(id)));
        }
        return new Listing(named);
    }
}
