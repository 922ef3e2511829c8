package granary.protocol.chain;

import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.MalformedException;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.Domain;
import granary.protocol.crypto.Hash;
import java.util.List;

/** A header and the certificates that it names. It cannot be built with any others, so its digest covers them. */
public record Block(BlockHeader header, List<AvailabilityCertificate> certificates) implements Encodable {
    public static final int MAX_CERTIFICATES = 64;

    /** The most batch bytes that one block may name, which bounds an executor's memory and its work for a block. */
    public static final int MAX_NAMED_BYTES = 16 << 20;

    public Block {
        certificates = List.copyOf(certificates);
        MalformedException.require(certificates.size() <= MAX_CERTIFICATES, "a block has too many certificates");
        MalformedException.require(namedBytes(certificates) <= MAX_NAMED_BYTES, "a block names too many bytes");
        MalformedException.require(
                header.payload().equals(payload(certificates)), "a block's header names other certificates");
    }

    public static Block after(
            BlockHeader parent, long view, long timeMillis, List<AvailabilityCertificate> certificates) {
        var header = new BlockHeader(
                view, parent.height() + 1, parent.view(), parent.digest(), timeMillis, payload(certificates));
        return new Block(header, certificates);
    }

    public static Block read(Reader in) {
        return new Block(BlockHeader.read(in), in.each(in.u8(), AvailabilityCertificate::read));
    }

    public long height() {
        return header.height();
    }

    public Hash digest() {
        return header.digest();
    }

    @Override
    public void write(Writer out) {
        out.put(header).u8(certificates.size()).each(certificates);
    }

    private static long namedBytes(List<AvailabilityCertificate> certificates) {
        return certificates.stream()
                .mapToLong(certificate -> certificate.header().length())
                .sum();
    }

    private static Hash payload(List<AvailabilityCertificate> certificates) {
        return Domain.BLOCK_PAYLOAD.hash(out -> out.each(certificates));
    }
}
