package granary.protocol.membership;

import granary.protocol.charter.Amendment;
import granary.protocol.charter.AmendmentRefusal;
import granary.protocol.charter.Charter;
import granary.protocol.charter.SignedAddress;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Terms;
import granary.protocol.message.DirectoryContents;
import granary.protocol.verify.Verifier;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a network beyond genesis: the handovers, the amendment that is to come next, and the addresses of the seated
 * nodes, the newcomers and the leavers. It is immutable, and all of it has been verified. Time plays no part in it, so
 * directories that have seen the same things are equal.
 */
public final class Directory {
    /** The version of the layout of a stored directory. */
    private static final int FORMAT = 1;

    private final Verifier verifier;
    private final @Nullable Amendment amendment;
    private final Map<PublicKey, Peer> nodes = new LinkedHashMap<>();
    private final Map<PublicKey, SignedAddress> addresses = new LinkedHashMap<>();
    private final Hash hash;

    private Directory(Verifier verifier, @Nullable Amendment amendment, Map<PublicKey, SignedAddress> known) {
        this.verifier = verifier;
        this.amendment = amendment;
        Epoch epoch = verifier.epoch();
        Terms present = epoch.terms();
        present.seated().forEach(seat -> nodes.put(present.seat(seat).key(), seat));
        if (amendment != null) {
            Terms next = amendment.terms();
            next.newcomersSince(present)
                    .forEach(seat -> nodes.put(next.seat(seat).key(), Guest.newcomer(seat)));
        }
        epoch.seatsLeft()
                .forEach(seat -> nodes.put(epoch.predecessors().seat(seat).key(), Guest.leaver(seat)));
        nodes.keySet().forEach(key -> addresses.computeIfAbsent(key, known::get));
        // Signatures are left out, since any that suffice will do. Of two addresses with one serial number, either
        // stays.
        hash = HashDomain.LEAF.hash(out -> {
            out.put(verifier.opening().digest())
                    .put(amendment == null ? Hash.ZERO : amendment.charter().hash());
            addresses.values().forEach(address -> out.put(address.key()).i64(address.serial()));
        });
    }

    /** Returns the directory that has only the verifier's handovers. */
    public static Directory of(Verifier verifier) {
        return new Directory(verifier, null, Map.of());
    }

    /** Undoes {@link #encode}, and checks nothing else. */
    public static DirectoryContents decode(byte[] stored) {
        return LayoutReader.decode(stored, in -> {
            MalformedException.require(in.i32() == FORMAT, "it is not a directory that this release can read");
            return DirectoryContents.read(in);
        });
    }

    public byte[] encode() {
        return new LayoutWriter().i32(FORMAT).put(contents()).toArray();
    }

    /** Leaves out the amendment, and its newcomers' addresses. */
    Directory withoutAmendment() {
        return new Directory(verifier, null, addresses);
    }

    public Verifier verifier() {
        return verifier;
    }

    public Epoch epoch() {
        return verifier.epoch();
    }

    public Hash hash() {
        return hash;
    }

    /** The amendment with the latest deadline that has enough signatures. That deadline may have passed. */
    public Optional<Amendment> amendment() {
        return Optional.ofNullable(amendment);
    }

    public boolean isPending(Charter charter) {
        return amendment != null && amendment.charter().equals(charter);
    }

    /** Says so if the pending charter goes before this one, which can then never become pending. */
    public Optional<AmendmentRefusal> refusalAsOvertaken(Charter charter) {
        Comparator<Charter> precedence =
                Comparator.comparingLong(Charter::deadlineMillis).thenComparing(Charter::hash);
        return amendment != null && precedence.compare(charter, amendment.charter()) < 0
                ? AmendmentRefusal.Reason.STALE.because(
                        "another amendment is pending, which only one with a later deadline can overtake")
                : Optional.empty();
    }

    /** Returns the earliest deadline, from the wanted one on, with which a new charter can become pending. */
    public long overtakingDeadline(long wantedMillis) {
        return amendment == null
                ? wantedMillis
                : Math.max(wantedMillis, amendment.charter().deadlineMillis() + 1);
    }

    /** The seated nodes, the newcomers and the leavers, by their keys. */
    public Map<PublicKey, Peer> nodes() {
        return Collections.unmodifiableMap(nodes);
    }

    /** The seat that the key has, awaits or has just left. */
    public Optional<NodeId> seatOf(PublicKey key) {
        return Optional.ofNullable(nodes.get(key)).map(peer -> (NodeId) peer.principal());
    }

    public Optional<SignedAddress> signedAddressOf(PublicKey key) {
        return Optional.ofNullable(addresses.get(key));
    }

    /** The address that the node has signed, or else the one that genesis gives it. */
    public Optional<Address> addressOf(PublicKey key) {
        Genesis genesis = verifier.genesis();
        return signedAddressOf(key)
                .map(signed -> new Address(signed.host(), signed.port()))
                .or(() -> seatOf(key)
                        .filter(genesis::has)
                        .map(genesis::seat)
                        .filter(seat -> seat.key().equals(key))
                        .map(seat -> new Address(seat.host(), seat.port())));
    }

    /** Whether it says nothing that genesis does not. */
    public boolean isEmpty() {
        return epoch().number() == Epoch.FIRST_EPOCH && amendment == null && addresses.isEmpty();
    }

    public DirectoryContents contents() {
        return new DirectoryContents(verifier.handovers(), amendment, List.copyOf(addresses.values()));
    }

    /**
     * Takes whatever is newer. Like the other forms, it throws a {@link MalformedException} if any of that is not genuine. An amendment that
     * the members have signed is genuine even if this release refuses its terms, as a later one may not. It is then left out.
     */
    public Directory with(DirectoryContents other) {
        Directory merged = with(verifier.after(other.handovers()).orThrow().value());
        Amendment next = other.amendment();
        if (next != null && next.charter().epoch() > merged.epoch().number()) {
            try {
                merged = merged.with(next);
            } catch (MalformedException e) {
                if (!merged.verifier.charters().isAgreed(next)) {
                    throw e;
                }
            }
        }
        return merged.with(other.addresses());
    }

    /** Takes the verifier's handovers, if it is of a later epoch. */
    public Directory with(Verifier later) {
        return later.epoch().number() > epoch().number() ? new Directory(later, null, addresses) : this;
    }

    /** Takes the amendment, unless the one that it has is the same or goes before it. */
    public Directory with(Amendment other) {
        if (isPending(other.charter()) || refusalAsOvertaken(other.charter()).isPresent()) {
            return this;
        }
        verifier.charters().refusal(other, other.charter().deadlineMillis()).ifPresent(refusal -> {
            throw new MalformedException("the amendment is refused as " + refusal);
        });
        return new Directory(verifier, other, addresses);
    }

    public Directory with(SignedAddress address) {
        return with(List.of(address));
    }

    /** Takes those addresses that are of its nodes, and newer than the ones that it has. */
    public Directory with(List<SignedAddress> others) {
        var merged = new HashMap<>(addresses);
        for (SignedAddress other : others) {
            SignedAddress old = merged.get(other.key());
            if (nodes.containsKey(other.key()) && (old == null || other.serial() > old.serial())) {
                MalformedException.require(
                        other.isGenuine(epoch(), verifier.scheme()), "an address is not signed by its node");
                merged.put(other.key(), other);
            }
        }
        return merged.equals(addresses) ? this : new Directory(verifier, amendment, merged);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Directory that && hash.equals(that.hash);
    }

    @Override
    public int hashCode() {
        return hash.hashCode();
    }

    @Override
    public String toString() {
        return "directory " + hash + " of epoch " + epoch().number();
    }
}
