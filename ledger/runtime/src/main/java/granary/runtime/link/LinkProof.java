package granary.runtime.link;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Signable;
import java.security.cert.Certificate;
import java.util.List;

/**
 * A member's answer to the challenges of some nodes, which shows that its key has lately signed for this process. A
 * certificate cannot show that, since a moment at an HSM is enough to have one signed for every date to come.
 *
 * <p>The signature covers the process's TLS key, so an answer is of no use on anybody else's connection.
 */
record LinkProof(List<Hash> challenges, Signature signature) {
    static final int MAX_CHALLENGES = 128;

    private record Statement(Certificate link, List<Hash> challenges) implements Signable {
        @Override
        public Kind statementKind() {
            return Kind.LINK;
        }

        @Override
        public void write(LayoutWriter out) {
            out.sized(link.getPublicKey().getEncoded()).u8(challenges.size()).each(challenges);
        }
    }

    /** This may block, or throw, if the key is in an HSM. */
    static LinkProof sign(Epoch epoch, Signer member, Certificate link, List<Hash> challenges) {
        return new LinkProof(challenges, member.sign(epoch.bytesToSign(new Statement(link, challenges))));
    }

    /** The length of a proof whose first byte is this count. */
    static int bytesFor(int challenges) {
        return 1 + challenges * Hash.BYTES + Signature.BYTES;
    }

    static LinkProof read(LayoutReader in) {
        return new LinkProof(in.each(in.u8(), Hash::read), Signature.read(in));
    }

    byte[] encode() {
        return new LayoutWriter()
                .u8(challenges.size())
                .each(challenges)
                .put(signature)
                .toArray();
    }

    boolean answersAny(List<Hash> accepted, Epoch epoch, PublicKey member, Certificate link) {
        return accepted.stream().anyMatch(challenges::contains)
                && Ed25519.SCHEME.verify(member, epoch.bytesToSign(new Statement(link, challenges)), signature);
    }
}
