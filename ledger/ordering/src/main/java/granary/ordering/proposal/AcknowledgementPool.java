package granary.ordering.proposal;

import granary.ordering.chain.FinalizedChain;
import granary.ordering.view.ViewState;
import granary.protocol.certificate.Acknowledgement;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The pool of the batches that holders have acknowledged and that are neither ordered nor expired. An acknowledgement
 * comes over its holder's own link, which is enough to tell when a block is due. Its signature is checked only by a
 * leader that uses it.
 *
 * <p>An honest holder has checked the signature of every header that it names. So a holder that has many batches here
 * which too few others have acknowledged is spot-checked, and one false header costs it all of its places.
 */
public final class AcknowledgementPool {
    /**
     * The batches of one lane that one storage node can have waiting in the pool. An honest holder keeps at most this
     * many unordered batches of one lane. It grows with the capacity.
     */
    private static final int MAX_PER_HOLDER_AND_LANE = 2 * StorageMessage.MAX_OFFERED;

    /** No honest holder accepts a batch that expires later than the chain's time plus one batch lifetime plus this. */
    private static final long MAX_LEAD_MILLIS = 30_000;

    /** A holder is spot-checked while it has more batches than this that nobody honest is known to have acknowledged. */
    private static final int UNVOUCHED_BEFORE_CHECKS = 256;

    /** Orders the entries by expiry. The number tells apart those that have one header and different signatures. */
    private record ExpiryKey(long expiryMillis, Hash id, long number) {
        static final Comparator<ExpiryKey> ORDER = Comparator.comparingLong(ExpiryKey::expiryMillis)
                .thenComparing(ExpiryKey::id)
                .thenComparingLong(ExpiryKey::number);
    }

    /** A holder that has sent an invalid signature is ignored for this many batch lifetimes. */
    private static final int IGNORED_LIFETIMES = 4;

    /** How many lists of batches are remembered with their signers. Forgetting one can only keep a block from being early. */
    private static final int MAX_LISTINGS = 256;

    /** A list of batches, and the holders that have signed just that list. */
    private record Listing(List<Hash> ids, BitSet signers) {}

    /** A batch and the holders that have acknowledged it. Times are by the steady clock. */
    static final class Entry {
        final SignedHeader signed;
        final Hash id;
        final List<Part> parts = new ArrayList<>(1);

        /** By holder, the later acknowledgements that name only a few batches of this lane. See {@link DearBatches}. */
        final Map<Integer, Part> loneParts = new TreeMap<>();

        final long namedMillis;
        private final ExpiryKey key;
        private final BitSet holders = new BitSet();

        /** Whether a quorum has signed one and the same list with this batch. Liars cannot have padded or split that list. */
        private boolean agreed;

        /** How many batches of its lane each holder has in the pool, or null if there is no such lane. */
        private final int @Nullable [] ofLane;

        /** When more than f holders had acknowledged the batch. One of them is honest, and has told every leader. */
        long vouchedMillis = ViewState.NEVER;

        /** The batch's place in the queue of {@link RoomReservations}. Until it has one, it comes after all that have. */
        long place = Long.MAX_VALUE;

        private Entry(SignedHeader signed, Hash id, long namedMillis, long number, int @Nullable [] ofLane) {
            this.ofLane = ofLane;
            this.signed = signed;
            this.id = id;
            this.namedMillis = namedMillis;
            key = new ExpiryKey(signed.header().expiryMillis(), id, number);
        }

        BatchHeader header() {
            return signed.header();
        }

        List<Part> allParts() {
            return loneParts.isEmpty()
                    ? parts
                    : Stream.concat(parts.stream(), loneParts.values().stream()).toList();
        }

        private boolean becomesAgreedBy(Listing latest, int quorum) {
            if (agreed || parts.size() < quorum) {
                return false;
            }
            agreed = latest.signers().cardinality() >= quorum;
            return agreed;
        }

        private boolean isVouched() {
            return vouchedMillis != ViewState.NEVER;
        }

        boolean hasPlace() {
            return place != Long.MAX_VALUE;
        }
    }

    private final Verifier verifier;
    private final Epoch epoch;
    private final Host host;
    private final FinalizedChain chain;

    /**
     * The entries, oldest first. The key is the signed header, because a Byzantine holder can pair a true header with a
     * false signature.
     */
    private final Map<SignedHeader, Entry> entries = new LinkedHashMap<>();

    /** The same entries, so that pruning visits only those that it removes. */
    private final NavigableMap<ExpiryKey, Entry> byExpiry = new TreeMap<>(ExpiryKey.ORDER);

    private final Set<Entry> vouched = new LinkedHashSet<>();

    /** For each lane, how many of its batches each holder has here. */
    private final Map<Principal, int[]> counts = new HashMap<>();

    /** For each holder, how many of its batches here are not vouched for. */
    private final int[] unvouched;

    private final SequencedMap<List<Hash>, Listing> listings = new LinkedHashMap<>();
    private final long[] ignoredUntilMillis;
    private final int maxPerHolderAndLane;
    private long nextNumber;

    public AcknowledgementPool(Verifier verifier, Host host, FinalizedChain chain) {
        this.verifier = verifier;
        epoch = verifier.epoch();
        this.host = host;
        this.chain = chain;
        maxPerHolderAndLane = epoch.capacity().scaled(MAX_PER_HOLDER_AND_LANE);
        unvouched = new int[epoch.storage().size()];
        ignoredUntilMillis = new long[epoch.storage().size()];
        Arrays.fill(ignoredUntilMillis, Long.MIN_VALUE);
        epoch.lanes().forEach(lane -> counts.put(lane, new int[epoch.storage().size()]));
    }

    /** Adds an acknowledgement, and returns whether a block may now be due sooner, from this node if it leads or else from another. */
    public boolean add(Acknowledgement acknowledgement, boolean leads) {
        long nowMillis = host.clock().steadyMillis();
        if (nowMillis < ignoredUntilMillis[acknowledgement.holder()]) {
            return false;
        }
        var named = new ArrayList<Entry>();
        for (SignedHeader signed : acknowledgement.batches()) {
            Entry known = entries.get(signed);
            named.add(
                    known != null
                            ? known
                            : new Entry(
                                    signed,
                                    signed.header().id(),
                                    nowMillis,
                                    nextNumber++,
                                    counts.get(signed.header().disperser())));
        }
        Listing listing = listingOf(named);
        listing.signers().set(acknowledgement.holder());
        var part = new Part(listing.ids(), acknowledgement.holder(), acknowledgement.signature());
        boolean isLone = isOfOneLane(named);
        int vouchedBefore = vouched.size();
        boolean news = false;
        var doubtful = new ArrayList<Entry>();
        for (Entry entry : named) {
            if (entry.holders.get(part.holder())) {
                if (isLone) {
                    entry.loneParts.merge(part.holder(), part, (kept, next) -> DearBatches.further(entry, kept, next));
                }
            } else if (takesPlace(entry, part.holder())) {
                news |= join(entry, part, listing, nowMillis);
                if (!entry.isVouched()) {
                    doubtful.add(entry);
                }
            }
        }
        if (!doubtful.isEmpty() && unvouched[part.holder()] > UNVOUCHED_BEFORE_CHECKS) {
            spotCheck(part.holder(), doubtful.get(host.random().nextInt(doubtful.size())));
        }
        return leads ? news : vouched.size() > vouchedBefore;
    }

    /** Most holders name the same batches in a tick, and then share one list. */
    private Listing listingOf(List<Entry> named) {
        var ids = new ArrayList<Hash>(named.size());
        for (Entry entry : named) {
            ids.add(entry.id);
        }
        Listing listing = listings.get(ids);
        if (listing == null) {
            listing = new Listing(List.copyOf(ids), new BitSet());
            listings.put(ids, listing);
            if (listings.size() > MAX_LISTINGS) {
                listings.pollFirstEntry();
            }
        }
        return listing;
    }

    private static boolean isOfOneLane(List<Entry> named) {
        Principal lane = named.getFirst().header().disperser();
        for (Entry entry : named) {
            if (!entry.header().disperser().equals(lane)) {
                return false;
            }
        }
        return named.size() <= StorageMessage.SignAlone.MAX_OF_LANE;
    }

    /** Returns whether the batch is new, or has just been vouched for or agreed on. */
    private boolean join(Entry entry, Part part, Listing listing, long nowMillis) {
        entry.holders.set(part.holder());
        entry.parts.add(part);
        if (entry.isVouched()) {
            return entry.becomesAgreedBy(listing, epoch.storage().quorum()) || entry.parts.size() == 1;
        }
        unvouched[part.holder()]++;
        if (entry.parts.size() <= epoch.storage().faults()) {
            return entry.parts.size() == 1;
        }
        vouched.add(entry);
        entry.vouchedMillis = nowMillis;
        entry.parts.forEach(each -> unvouched[each.holder()]--);
        return true;
    }

    /** One header of each acknowledgement is drawn, so about one acknowledgement's worth of false ones get past. */
    private void spotCheck(int holder, Entry drawn) {
        if (verifier.storage().header(drawn.signed) instanceof Rejected<SignedHeader>(Fault fault)) {
            host.monitor().blame(NodeId.storage(holder), fault);
            forget(holder);
        }
    }

    /**
     * Counts the batch against the holder's quota for its lane, and adds its entry if it is new. Returns false if the
     * quota is full or the batch cannot be ordered.
     */
    private boolean takesPlace(Entry entry, int holder) {
        int[] ofLane = entry.ofLane;
        if (ofLane == null || ofLane[holder] >= maxPerHolderAndLane) {
            return false;
        }
        if (entry.parts.isEmpty()) {
            if (!mayBeOrdered(entry) || entries.putIfAbsent(entry.signed, entry) != null) {
                return false;
            }
            byExpiry.put(entry.key, entry);
        }
        ofLane[holder]++;
        return true;
    }

    /** Returns when the oldest batch that is not in the tip was first acknowledged by any holder. */
    OptionalLong namedSince(Set<Hash> inTip) {
        return oldest(entries.values(), inTip)
                .mapToLong(entry -> entry.namedMillis)
                .findFirst();
    }

    /** Returns the earliest time at which a batch that is not in the tip had more than f acknowledgements. */
    OptionalLong vouchedSince(Set<Hash> inTip) {
        return oldest(vouched, inTip).mapToLong(entry -> entry.vouchedMillis).findFirst();
    }

    /**
     * Whether a quorum agrees on every waiting batch that more than f holders have acknowledged, and one of those is newer than
     * the given time. A batch that fewer holders have acknowledged is waited for only if it is that new.
     */
    boolean hasCompletedSince(long steadyMillis, Set<Hash> inTip) {
        return oldest(vouched, inTip).allMatch(entry -> entry.agreed)
                && oldest(vouched, inTip).anyMatch(entry -> entry.vouchedMillis >= steadyMillis)
                && oldest(entries.values(), inTip).allMatch(entry -> entry.agreed || entry.namedMillis < steadyMillis);
    }

    /** Whether a batch that was vouched for a tick before that time still waits, although it has a place. */
    boolean hasPlacesFromBefore(long steadyMillis, Set<Hash> inTip) {
        return oldest(vouched, inTip)
                .anyMatch(entry -> entry.hasPlace()
                        && entry.vouchedMillis < steadyMillis - epoch.timing().tickMillis());
    }

    /** Whether most of the batches had been acknowledged here by that time. */
    boolean knewMostOf(List<SignedHeader> batches, long steadyMillis) {
        long known = batches.stream()
                .map(entries::get)
                .filter(entry -> entry != null && entry.namedMillis <= steadyMillis)
                .count();
        return 2 * known > batches.size();
    }

    /**
     * Returns the batches that a quorum has acknowledged and that are not in the tip, oldest first. The chain is asked
     * again, since a gap in it may have been filled since the last {@link #prune}.
     */
    List<Entry> certified(Set<Hash> inTip) {
        return oldest(vouched, inTip)
                .filter(entry -> entry.parts.size() >= epoch.storage().quorum() && !chain.hasOrdered(entry.id))
                .toList();
    }

    /** Until the next {@link #prune}, these include the batches of the blocks that have just become final. */
    List<Entry> certifiedOrJustOrdered() {
        return vouched.stream()
                .filter(entry -> entry.parts.size() >= epoch.storage().quorum())
                .toList();
    }

    /** Returns the prices that follow from the acknowledgements that are here now, if these batches share signatures. */
    CertificatePrices prices(List<Entry> sharers) {
        Set<Hash> ids = sharers.stream().map(entry -> entry.id).collect(Collectors.toSet());
        return new CertificatePrices(
                epoch.storage(),
                signed -> entries.containsKey(signed) ? entries.get(signed).allParts() : List.of(),
                ids::contains);
    }

    boolean hasPlace(SignedHeader batch) {
        Entry entry = entries.get(batch);
        return entry != null && entry.hasPlace();
    }

    /**
     * Drops all of a holder's acknowledgements and ignores it for a while, because one had an invalid signature or
     * named a false header. Each invalid signature costs a leader part of its deadline.
     */
    void forget(int holder) {
        ignoredUntilMillis[holder] =
                host.clock().steadyMillis() + IGNORED_LIFETIMES * epoch.timing().batchLifetimeMillis();
        listings.values().forEach(listing -> listing.signers().clear(holder));
        for (Entry entry : List.copyOf(entries.values())) {
            if (entry.parts.removeIf(part -> part.holder() == holder)) {
                entry.holders.clear(holder);
                entry.agreed = false;
                entry.loneParts.remove(holder);
                givePlaceBack(entry, holder);
                if (entry.parts.isEmpty()) {
                    remove(entry);
                }
            }
        }
    }

    /** Forgets what was ordered or has expired. */
    public void prune() {
        for (BatchHeader ordered : chain.takeNewlyOrdered()) {
            Hash id = ordered.id();
            var first = new ExpiryKey(ordered.expiryMillis(), id, 0);
            var end = new ExpiryKey(ordered.expiryMillis(), id, nextNumber);
            for (Entry entry : List.copyOf(byExpiry.subMap(first, end).values())) {
                if (entry.isVouched()) {
                    host.monitor().time("ordering", host.clock().steadyMillis() - entry.vouchedMillis);
                }
                remove(entry);
            }
        }
        while (!byExpiry.isEmpty()
                && byExpiry.firstKey().expiryMillis <= chain.head().timeMillis()) {
            remove(byExpiry.firstEntry().getValue());
        }
    }

    private void remove(Entry entry) {
        entry.parts.forEach(part -> givePlaceBack(entry, part.holder()));
        entries.remove(entry.signed);
        byExpiry.remove(entry.key);
        vouched.remove(entry);
    }

    private void givePlaceBack(Entry entry, int holder) {
        Objects.requireNonNull(entry.ofLane)[holder]--;
        if (!entry.isVouched()) {
            unvouched[holder]--;
        }
    }

    public int size() {
        return entries.size();
    }

    private boolean mayBeOrdered(Entry entry) {
        long leftMillis = entry.header().expiryMillis() - chain.head().timeMillis();
        return leftMillis > 0
                && leftMillis <= epoch.timing().batchLifetimeMillis() + MAX_LEAD_MILLIS
                && !chain.hasOrdered(entry.id);
    }

    private static Stream<Entry> oldest(Collection<Entry> entries, Set<Hash> inTip) {
        return entries.stream().filter(entry -> !inTip.contains(entry.id));
    }
}
