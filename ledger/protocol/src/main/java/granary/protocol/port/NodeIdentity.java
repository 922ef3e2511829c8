package granary.protocol.port;

import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.verify.Verifier;

/**
 * A node's id and signing key, with the verifier for its network.
 *
 * @param keyIsUnused whether the key is known to have signed nothing before this incarnation. Only the program that has
 *     just made the key knows that. No disk can show it, since any disk may be an old copy
 */
public record NodeIdentity(NodeId self, Signer signer, Verifier verifier, boolean keyIsUnused) {
    public NodeIdentity(NodeId self, Signer signer, Verifier verifier) {
        this(self, signer, verifier, false);
    }

    public NodeIdentity withKeyUnused(boolean unused) {
        return new NodeIdentity(self, signer, verifier, unused);
    }

    public Genesis genesis() {
        return verifier.genesis();
    }

    public Epoch epoch() {
        return verifier.epoch();
    }

    public Signature sign(Signable statement) {
        return signer.sign(epoch().bytesToSign(statement));
    }

    public <S extends Signable> Signed<S> signed(S statement) {
        return new Signed<>(statement, self.index(), sign(statement));
    }
}
