package granary.protocol.port;

import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.verify.Verifier;
import java.util.List;

/**
 * A node's id and signing key, with the verifier of the present epoch.
 *
 * @param self the seat that the key has, awaits or had. A newcomer's may be beyond the end of the present committee
 * @param keyIsUnused whether the key is known to have signed nothing before this incarnation. Only the program that has
 *     just made the key knows that. No disk can show it, since any disk may be an old copy
 */
public record NodeIdentity(NodeId self, Signer signer, Verifier verifier, boolean keyIsUnused, Role role) {
    public NodeIdentity(NodeId self, Signer signer, Verifier verifier, boolean keyIsUnused) {
        this(self, signer, verifier, keyIsUnused, Role.SEATED);
    }

    public NodeIdentity(NodeId self, Signer signer, Verifier verifier) {
        this(self, signer, verifier, false);
    }

    public NodeIdentity withKeyUnused(boolean unused) {
        return new NodeIdentity(self, signer, verifier, unused, role);
    }

    /** Returns this node as it is in another epoch. */
    public NodeIdentity in(Verifier later, Role laterRole) {
        return new NodeIdentity(self, signer, later, keyIsUnused, laterRole);
    }

    /** Returns this node as it is in that epoch, with the role that its key has there. */
    public NodeIdentity in(Epoch other) {
        return in(verifier.in(other), Role.of(signer.publicKey(), self, other));
    }

    public boolean isSeated() {
        return role == Role.SEATED;
    }

    /** The layer's committee, without this node. A newcomer's or a leaver's seat is another node's, and so is among them. */
    public List<NodeId> others(Layer layer) {
        Committee committee = epoch().committee(layer);
        return isSeated() ? committee.nodesExcept(self) : committee.nodes();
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
