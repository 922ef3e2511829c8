package granary.protocol.certificate;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.Reader;
import granary.protocol.codec.Writer;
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

    public static CertifiedBatch read(Reader in) {
        return new CertifiedBatch(SignedHeader.read(in), in.each(in.u16(), Reader::u16));
    }

    public BatchHeader header() {
        return signedHeader.header();
    }

    public Hash id() {
        return header().id();
    }

    @Override
    public void write(Writer out) {
        out.put(signedHeader).u16(holders.size());
        holders.forEach(out::u16);
    }
}
