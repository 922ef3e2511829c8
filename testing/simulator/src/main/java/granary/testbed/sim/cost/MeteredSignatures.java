package granary.testbed.sim.cost;

import granary.protocol.crypto.Hash;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.SignatureClaim;
import granary.protocol.crypto.SignatureScheme;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Signable;
import java.util.List;

/** Charges for each signature what Ed25519 costs. A transaction's stands for those of all the transfers that it weighs. */
record MeteredSignatures(SignatureScheme scheme, WorkMeter meter) implements SignatureScheme {
    private static final byte TRANSACTIONS_TAG =
            Genesis.bytesToSignBeforeGenesis(new Signable.About(Signable.Kind.TRANSACTIONS, Hash.ZERO))[0];

    @Override
    public boolean verify(PublicKey key, byte[] message, Signature signature) {
        chargeForChecking(thousandthsOf(message));
        return scheme.verify(key, message, signature);
    }

    @Override
    public boolean verifyAll(List<SignatureClaim> claims) {
        long thousandths = 0;
        for (SignatureClaim claim : claims) {
            thousandths += thousandthsOf(claim.message().array());
        }
        chargeForChecking(thousandths);
        return scheme.verifyAll(claims);
    }

    @Override
    public Signer signer(byte[] seed) {
        Signer signer = scheme.signer(seed);
        return new Signer() {
            @Override
            public PublicKey publicKey() {
                return signer.publicKey();
            }

            @Override
            public Signature sign(byte[] message) {
                meter.charge(thousandthsOf(message) * meter.costs().signNanos() / 1000);
                return signer.sign(message);
            }
        };
    }

    private void chargeForChecking(long thousandths) {
        meter.charge(meter.costs().ofChecking(Math.ceilDiv(thousandths, 1000)));
    }

    /** How many real signatures this one stands for, in thousandths. */
    private long thousandthsOf(byte[] message) {
        boolean ofTransaction = message.length > 0 && message[0] == TRANSACTIONS_TAG;
        return ofTransaction ? 1000L * meter.weight() / meter.costs().transfersPerSignature() : 1000;
    }
}
