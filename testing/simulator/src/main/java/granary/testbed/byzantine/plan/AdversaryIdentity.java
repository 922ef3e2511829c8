package granary.testbed.byzantine.plan;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Principal;
import granary.protocol.port.NodeIdentity;
import granary.protocol.verify.Verifier;

/** Says whose key a Byzantine process holds: a node's, or that of a member's clients. */
public record AdversaryIdentity(Principal self, Signer signer, Verifier verifier) {
    public static AdversaryIdentity of(NodeIdentity node) {
        return new AdversaryIdentity(node.self(), node.signer(), node.verifier());
    }
}
