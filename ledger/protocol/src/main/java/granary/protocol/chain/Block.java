package granary.protocol.chain;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.charter.Amendment;
import granary.protocol.codec.Bytes;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Epoch;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A block of the chain: a header, the availability certificate of the batches that it orders, and the state of the
 * reservations after them. The constructor checks the contents against the header, so the header's digest covers them.
 *
 * @param opening what an opening block has in place of batches, and null in any other block
 */
public record Block(
        BlockHeader header,
        AvailabilityCertificate certificate,
        Reservations reservations,
        @Nullable Opening opening) implements Encodable {
    /** The most that one block's batches may weigh at the standard capacity, or any below it. */
    public static final int STANDARD_WEIGHT = 16 * BatchHeader.MAX_WEIGHT;

    /** No charter allows a heavier block. */
    private static final int GREATEST_WEIGHT = Capacity.scaled(STANDARD_WEIGHT, Capacity.MAX_PER_SECOND);

    public static final int HEADER_BYTES = 96;

    /**
     * The contents of an opening block.
     *
     * @param extension what follows the reservations: nothing if orderers made the block, and their nonces if members did
     */
    public record Opening(Amendment amendment, Bytes extension) {
        private Encodable with(Reservations reservations) {
            return out -> out.put(amendment)
                    .sized(new LayoutWriter()
                            .put(reservations)
                            .raw(extension.array())
                            .toArray());
        }
    }

    public Block {
        MalformedException.require(certificate.weight() <= GREATEST_WEIGHT, "a block's batches weigh too much");
        MalformedException.require(
                header.isOpening()
                        ? opening != null && certificate.equals(AvailabilityCertificate.EMPTY)
                        : opening == null,
                "only an opening block has a charter, and it has no batches");
        Hash payload = opening == null
                ? payload(certificate, reservations)
                : HashDomain.OPENING_PAYLOAD.hash(opening.with(reservations));
        MalformedException.require(header.payload().equals(payload), "a block's header is of other contents");
        MalformedException.require(
                opening == null || opening.amendment().charter().epoch() == header.epoch(),
                "an opening block has another epoch's charter");
    }

    public Block(BlockHeader header, AvailabilityCertificate certificate, Reservations reservations) {
        this(header, certificate, reservations, null);
    }

    /** Returns the most that one block's batches may weigh, which bounds an executor's memory and its work for a block. */
    public static int maxWeight(Capacity capacity) {
        return capacity.scaled(STANDARD_WEIGHT);
    }

    /** Creates the block that ends the parent's epoch and opens the amendment's. */
    public static Block openingAfter(BlockHeader parent, long timeMillis, Amendment amendment, Reservations carried) {
        return openingAfter(parent, timeMillis, new Opening(amendment, Bytes.EMPTY), carried);
    }

    /** Creates the opening block of a recovery. It takes its time from the base, so that nobody's clock need be trusted. */
    public static Block recoveryAfter(BlockHeader base, Amendment amendment, List<Hash> nonces) {
        var opening = new Opening(
                amendment, Bytes.wrap(new LayoutWriter().each(nonces).toArray()));
        return openingAfter(base, base.timeMillis() + 1, opening, Reservations.FULL);
    }

    private static Block openingAfter(BlockHeader parent, long timeMillis, Opening opening, Reservations carried) {
        var header = new BlockHeader(
                Epoch.openingViewOf(opening.amendment().charter().epoch()),
                parent.height() + 1,
                parent.view(),
                parent.digest(),
                timeMillis,
                HashDomain.OPENING_PAYLOAD.hash(opening.with(carried)));
        return new Block(header, AvailabilityCertificate.EMPTY, carried, opening);
    }

    public static Block after(
            BlockHeader parent,
            long view,
            long timeMillis,
            AvailabilityCertificate certificate,
            Reservations reservations) {
        Hash payload = payload(certificate, reservations);
        var header = new BlockHeader(view, parent.height() + 1, parent.view(), parent.digest(), timeMillis, payload);
        return new Block(header, certificate, reservations);
    }

    public static Block read(LayoutReader in) {
        BlockHeader header = BlockHeader.read(in);
        if (!header.isOpening()) {
            return new Block(header, AvailabilityCertificate.read(in), Reservations.read(in));
        }
        Amendment amendment = Amendment.read(in);
        var carried = new LayoutReader(in.sized());
        return new Block(
                header,
                AvailabilityCertificate.EMPTY,
                Reservations.read(carried),
                new Opening(amendment, Bytes.wrap(carried.raw(carried.remaining()))));
    }

    /** The amendment that an opening block enacts. */
    public Optional<Amendment> amendment() {
        return Optional.ofNullable(opening).map(Opening::amendment);
    }

    /** The nonces of the orderers that a recovery's opening block clears of any loss. Other blocks have none. */
    public List<Hash> nonces() {
        var in = new LayoutReader((opening == null ? Bytes.EMPTY : opening.extension()).array());
        return in.each(in.remaining() / Hash.BYTES, Hash::read);
    }

    /** Whether members made the block, so that honest orderers may have finalized others at its height and above. */
    public boolean isOfRecovery() {
        return opening != null && opening.extension().length() > 0;
    }

    public long height() {
        return header.height();
    }

    public Hash digest() {
        return header.digest();
    }

    /** Returns the batches in the order in which they run. */
    public List<BatchHeader> batches() {
        return certificate.batches().stream().map(SignedHeader::header).toList();
    }

    public boolean isEmpty() {
        return certificate.batches().isEmpty();
    }

    public int weight() {
        return certificate.weight();
    }

    /** The length of the encoding. */
    public int bytes() {
        return opening == null ? HEADER_BYTES + certificate.bytes() + reservations.bytes() : encode().length;
    }

    @Override
    public void write(LayoutWriter out) {
        if (opening == null) {
            out.put(header).put(certificate).put(reservations);
        } else {
            out.put(header).put(opening.with(reservations));
        }
    }

    private static Hash payload(AvailabilityCertificate certificate, Reservations reservations) {
        return HashDomain.BLOCK_PAYLOAD.hash(out -> out.put(certificate).put(reservations));
    }
}
