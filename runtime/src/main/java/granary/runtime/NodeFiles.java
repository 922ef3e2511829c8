package granary.runtime;

import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.Identity;
import granary.protocol.verify.Verifier;
import java.nio.file.Path;

/** Everything that a node is started from. The key lives outside the data folder, so that it outlasts a wipe. */
public record NodeFiles(Path genesisFile, Path keyFile, Path dataDir) {
    /** The key says which of the network's nodes this is. */
    public Identity identity() {
        Genesis genesis = GenesisFile.read(genesisFile);
        Signer signer = Ed25519.SCHEME.signer(KeyFile.read(keyFile));
        NodeId self = genesis.nodes().stream()
                .filter(node -> genesis.seat(node).key().equals(signer.publicKey()))
                .findFirst()
                .orElseThrow(() -> new SetupException("the key in " + keyFile + " is no node's in " + genesisFile));
        return new Identity(self, signer, new Verifier(genesis, Ed25519.SCHEME));
    }
}
