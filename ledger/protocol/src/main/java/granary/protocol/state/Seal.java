package granary.protocol.state;

import granary.protocol.chain.VoteCertificate;
import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.CommitteeSignatures;

/**
 * The proof that a block is final and of the state after it: ordering's finalization, and matching attestations from
 * more than a third of the executors. Every proof that a client accepts leads to a seal.
 */
public record Seal(
        Attestation attestation, CommitteeSignatures executors, VoteCertificate finalization, StateSummary state)
        implements Encodable {
    public static Seal read(LayoutReader in) {
        return new Seal(
                Attestation.read(in), CommitteeSignatures.read(in), VoteCertificate.read(in), StateSummary.read(in));
    }

    public long height() {
        return attestation.height();
    }

    public long timeMillis() {
        return attestation.timeMillis();
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(attestation).put(executors).put(finalization).put(state);
    }
}
