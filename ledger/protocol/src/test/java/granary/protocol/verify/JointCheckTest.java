package granary.protocol.verify;

import static granary.protocol.Samples.GENESIS;
import static granary.protocol.Samples.signed;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.chain.Vote;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureClaim;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JointCheckTest {
    private final List<String> checks = new ArrayList<>();
    private final OrderingVerifier verifier = new Verifier(GENESIS, new Counting()).ordering();
    private final KnownForgers forgers = new KnownForgers();

    @Test
    void honestVotesCostOneJointCheck() {
        assertThat(verdicts(honest(0), honest(1), honest(2))).containsExactly(true, true, true);
        assertThat(checks).containsExactly("3 together");
    }

    @Test
    void aForgerSpoilsOneJointCheckAndIsThenCheckedAlone() {
        assertThat(verdicts(honest(0), forged(1), honest(2))).containsExactly(true, false, true);
        checks.clear();

        assertThat(verdicts(honest(0), forged(1), honest(2))).containsExactly(true, false, true);
        assertThat(verdicts(honest(0), honest(1), honest(2))).containsExactly(true, true, true);
        assertThat(checks).containsExactly("2 together", "alone", "2 together", "alone");
    }

    @Test
    void aStrangerDoesNotPassInGoodCompany() {
        assertThat(verdicts(honest(0), forged(99))).containsExactly(true, false);
    }

    @SafeVarargs
    private List<Boolean> verdicts(Signed<Vote>... votes) {
        return verifier.votes(List.of(votes), forgers).stream()
                .map(Verdict::holds)
                .toList();
    }

    private static Signed<Vote> honest(int voter) {
        return signed(NodeId.ordering(voter), Vote.toNullify(3));
    }

    private static Signed<Vote> forged(int voter) {
        return new Signed<>(Vote.toNullify(3), voter, honest(3).signature());
    }

    private final class Counting implements SignatureScheme {
        @Override
        public boolean verify(PublicKey key, byte[] message, Signature signature) {
            checks.add("alone");
            return Ed25519.SCHEME.verify(key, message, signature);
        }

        @Override
        public boolean verifyAll(List<SignatureClaim> claims) {
            checks.add(claims.size() + " together");
            return Ed25519.SCHEME.verifyAll(claims);
        }

        @Override
        public Signer signer(byte[] seed) {
            return Ed25519.SCHEME.signer(seed);
        }
    }
}
