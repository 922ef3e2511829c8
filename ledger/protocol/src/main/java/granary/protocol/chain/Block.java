package granary.protocol.chain;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.util.List;

/**
 * A block of the chain: a header, the availability certificate of the batches that it orders, and the state of the
 * reservations after them. The constructor checks the contents against the header, so the header's digest covers them.
 */
public record Block(BlockHeader header, AvailabilityCertificate certificate, Reservations reservations)
        implements Encodable {
    /** The most that one block's batches may weigh, which bounds an executor's memory and its work for a block. */
    public static final int MAX_WEIGHT = 16 * BatchHeader.MAX_WEIGHT;

    private static final int HEADER_BYTES = 96;

    public Block {
        MalformedException.require(weightOf(certificate) <= MAX_WEIGHT, "a block's batches weigh too much");
        MalformedException.require(
                header.payload().equals(payload(certificate, reservations)), "a block's header is of other contents");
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
        return new Block(BlockHeader.read(in), AvailabilityCertificate.read(in), Reservations.read(in));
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
        return weightOf(certificate);
    }

    /** The length of the encoding. */
    public int bytes() {
        return HEADER_BYTES + certificate.bytes() + reservations.bytes();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(header).put(certificate).put(reservations);
    }

    private static int weightOf(AvailabilityCertificate certificate) {
        int weight = 0;
        for (SignedHeader signed : certificate.batches()) {
            weight += signed.header().weight();
        }
        return weight;
    }

    private static Hash payload(AvailabilityCertificate certificate, Reservations reservations) {
        return HashDomain.BLOCK_PAYLOAD.hash(out -> out.put(certificate).put(reservations));
    }
}
