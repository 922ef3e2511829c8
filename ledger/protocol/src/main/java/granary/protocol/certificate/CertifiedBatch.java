package granary.protocol.certificate;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import java.util.List;

/**
 * One batch of an {@link AvailabilityCertificate}. It is as trustworthy as that certificate, and proves nothing alone.
 *
 * @param holders the storage nodes whose acknowledgements in the certificate name the batch, in rising order
 */
public record CertifiedBatch(SignedHeader signedHeader, List<Integer> holders) implements Encodable {
    public CertifiedBatch {
        holders = List.copyOf(holders);
    }

    public static CertifiedBatch read(LayoutReader in) {
        return new CertifiedBatch(SignedHeader.read(in), in.each(in.u16(), LayoutReader::u16));
    }

    public BatchHeader header() {
        return signedHeader.header();
    }

    public Hash id() {
        return header().id();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(signedHeader).u16(holders.size());
        holders.forEach(out::u16);
    }
}
