package granary.storage.scenario;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.certificate.CertificateBuilder.Part;
import granary.protocol.certificate.SignedHeader;
import granary.protocol.crypto.Hash;
import java.util.List;

/** One batch with the acknowledgements that a leader would certify it by. */
record Certified(SignedHeader signedHeader, List<Part> parts) {
    BatchHeader header() {
        return signedHeader.header();
    }

    Hash batch() {
        return header().id();
    }

    List<Integer> holders() {
        return parts.stream().map(Part::holder).sorted().toList();
    }
}
