package granary.protocol.certificate;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.genesis.Committee;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A proof of data availability, which shows that all of a block's batches can be rebuilt: for each, a quorum of storage
 * nodes acknowledged that their pieces are on disk. One acknowledgement usually names every batch of a tick, so the
 * signatures are shared among the batches.
 *
 * @param batches the batches that it certifies, in the order in which they run
 * @param others the ids of whatever else the acknowledgements name, without which their signatures could not be checked
 */
public record AvailabilityCertificate(List<SignedHeader> batches, List<Hash> others, List<Group> groups)
        implements Encodable {
    public static final AvailabilityCertificate EMPTY = new AvailabilityCertificate(List.of(), List.of(), List.of());

    /** What each batch takes, apart from its acknowledgements. A header without an epoch takes less. */
    public static final int HEADER_BYTES = BatchHeader.EPOCH_BYTES + 57 + Signature.BYTES;

    static final int EMPTY_BYTES = 6;
    static final int SIGNATURE_BYTES = 2 + Signature.BYTES;

    /**
     * The acknowledgements that name the same batches.
     *
     * @param names indexes into the list of {@code batches} followed by {@code others}, in the order signed
     */
    public record Group(List<Integer> names, CommitteeSignatures holders) implements Encodable {
        public Group {
            names = List.copyOf(names);
            MalformedException.require(
                    !names.isEmpty() && names.size() <= Acknowledgement.MAX_BATCHES && holders.count() > 0,
                    "a group of acknowledgements is empty, or names too many batches");
        }

        public static Group read(LayoutReader in) {
            return new Group(in.each(in.u8(), LayoutReader::u16), CommitteeSignatures.read(in));
        }

        static int bytesBeforeSignatures(int names) {
            return 3 + 2 * names;
        }

        @Override
        public void write(LayoutWriter out) {
            out.u8(names.size());
            names.forEach(out::u16);
            out.put(holders);
        }
    }

    public AvailabilityCertificate {
        batches = List.copyOf(batches);
        others = List.copyOf(others);
        groups = List.copyOf(groups);
        int places = batches.size() + others.size();
        for (Group group : groups) {
            for (int name : group.names()) {
                MalformedException.require(name >= 0 && name < places, "an acknowledgement names no batch");
            }
        }
    }

    public static AvailabilityCertificate read(LayoutReader in) {
        return new AvailabilityCertificate(
                in.each(in.u16(), SignedHeader::read), in.each(in.u16(), Hash::read), in.each(in.u16(), Group::read));
    }

    /**
     * Returns the size limit, which leaves room for any one batch, even if the acknowledgements of its quorum are all
     * full and have nothing else in common. A small committee gets the same limit as the standard one, since it has as
     * many batches to order.
     */
    public static int maxBytes(Committee storage) {
        int names = Acknowledgement.MAX_BATCHES;
        int acknowledgement = Group.bytesBeforeSignatures(names) + SIGNATURE_BYTES + names * Hash.BYTES;
        return EMPTY_BYTES + HEADER_BYTES + Math.max(storage.quorum(), 40) * acknowledgement;
    }

    /** A certificate in which no header has an epoch gets no room for one, so that it is judged as release 0.2 did. */
    public boolean isOversized(Committee storage) {
        boolean anyEpoch = batches.stream().anyMatch(signed -> signed.header().hasEpoch());
        return bytes() > maxBytes(storage) - (anyEpoch ? 0 : BatchHeader.EPOCH_BYTES);
    }

    public int weight() {
        int weight = 0;
        for (SignedHeader signed : batches) {
            weight += signed.header().weight();
        }
        return weight;
    }

    /** The length of the encoding. */
    public int bytes() {
        int bytes = EMPTY_BYTES + others.size() * Hash.BYTES;
        for (SignedHeader signed : batches) {
            bytes += HEADER_BYTES - (signed.header().hasEpoch() ? 0 : BatchHeader.EPOCH_BYTES);
        }
        for (Group group : groups) {
            bytes += Group.bytesBeforeSignatures(group.names().size())
                    + group.holders().count() * SIGNATURE_BYTES;
        }
        return bytes;
    }

    /** Returns the batch ids that the groups' indexes refer to. */
    public List<Hash> table() {
        return Stream.concat(batches.stream().map(signed -> signed.header().id()), others.stream())
                .toList();
    }

    public int signatures() {
        return groups.stream().mapToInt(group -> group.holders().count()).sum();
    }

    /** Returns a certificate of that one batch, from the acknowledgements that name it. It is valid if this one is. */
    public AvailabilityCertificate paredTo(SignedHeader batch) {
        int place = batches.indexOf(batch);
        List<Group> naming =
                groups.stream().filter(group -> group.names().contains(place)).toList();
        List<Integer> kept = Stream.concat(Stream.of(place), naming.stream().flatMap(group -> group.names().stream()))
                .distinct()
                .toList();
        return new AvailabilityCertificate(
                List.of(batch),
                kept.stream().skip(1).map(this::idAt).toList(),
                naming.stream()
                        .map(group -> new Group(
                                group.names().stream().map(kept::indexOf).toList(), group.holders()))
                        .toList());
    }

    private Hash idAt(int place) {
        return place < batches.size() ? batches.get(place).header().id() : others.get(place - batches.size());
    }

    /** Returns each batch with the holders that the certificate says have acknowledged it. */
    public List<CertifiedBatch> certified() {
        var holders = new ArrayList<BitSet>();
        batches.forEach(_ -> holders.add(new BitSet()));
        for (Group group : groups) {
            var signers = new BitSet();
            group.holders().entries().forEach(entry -> signers.set(entry.signer()));
            for (int name : group.names()) {
                if (name < batches.size()) {
                    holders.get(name).or(signers);
                }
            }
        }
        return IntStream.range(0, batches.size())
                .mapToObj(i -> new CertifiedBatch(
                        batches.get(i), holders.get(i).stream().boxed().toList()))
                .toList();
    }

    @Override
    public void write(LayoutWriter out) {
        out.u16(batches.size()).each(batches);
        out.u16(others.size()).each(others);
        out.u16(groups.size()).each(groups);
    }
}
