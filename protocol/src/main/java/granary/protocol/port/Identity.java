package granary.protocol.port;

import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.genesis.Statement;
import granary.protocol.verify.Verifier;

/** Who a node is. */
public record Identity(NodeId self, Signer signer, Verifier verifier) {
    public Genesis genesis() {
        return verifier.genesis();
    }

    public Signature sign(Statement statement) {
        byte[] message = genesis().bytesToSign(statement);
        return genesis().aggregates() && statement.statementKind().goesInCertificates()
                ? signer.bls().sign(message)
                : signer.sign(message);
    }

    public <S extends Statement> Signed<S> signed(S statement) {
        return new Signed<>(statement, self.index(), sign(statement));
    }
}
