package granary.member.ceremony;

import granary.execution.index.IndexMode;
import granary.member.node.NodeConfig;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.register.AccountsFile;
import granary.runtime.KeyFile;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Makes the folder that one node runs from, with no key in it but that node's.
 *
 * <p>A node treats a disk with no disk header as lost, and recovers before it signs. Writing a second fresh header
 * would hide such a loss. So a header is written only while the member's folder has the node's never-run mark, which is
 * durably deleted before the new folder gets its key. Wherever this is interrupted, at most one runnable folder gets a
 * header.
 */
public final class NodeFolder {
    private static final NodeFiles FILES = new NodeFiles(Path.of("genesis.json"), Path.of("node.key"), Path.of("data"));

    private final MemberFolder owner;
    private final Genesis genesis;
    private final NodeId node;
    private final PublicKey key;
    private final Path dir;
    private final boolean sharedMachine;
    private final IndexMode indexing;

    public NodeFolder(MemberFolder owner, NodeId node, Path dir, boolean sharedMachine) {
        this.owner = owner;
        this.node = node;
        this.dir = dir;
        this.sharedMachine = sharedMachine;
        genesis = owner.genesis();
        indexing = IndexMode.suggestedFor(node, genesis);
        List<NodeId> own = GenesisProposal.nodesOf(genesis, owner.numberIn(genesis));
        if (!own.contains(node)) {
            throw new SetupException(node + " is not yours. Your nodes are " + own);
        }
        key = genesis.seat(node).key();
    }

    public Path configFile() {
        return dir.resolve("node.toml");
    }

    /** Makes the folder of a node that has never run. It succeeds only once for each node. */
    public void create() {
        if (Files.notExists(owner.neverRunMark(key))) {
            throw alreadyCreated();
        }
        make(true);
    }

    /** Makes a folder for a node whose machine or disk is gone. The node starts empty, and recovers before it signs. */
    public void replace() {
        make(false);
    }

    private void make(boolean neverRun) {
        byte[] seed = KeyFile.read(owner.nodeKeyFile(key));
        try {
            SecretFiles.createFolder(dir);
            copyPublicFiles();
            var files = new NodeFiles(
                    dir.resolve(FILES.genesisFile()), dir.resolve(FILES.keyFile()), dir.resolve(FILES.dataDir()));
            Files.createDirectory(files.dataDir());
            if (node.layer() != Layer.STORAGE) {
                // Under its systemd unit, a node cannot make this folder itself.
                Files.createDirectory(files.voteMarkFile(node).resolveSibling(""));
            }
            if (neverRun) {
                files.create(genesis, node);
            }
            if (!Files.deleteIfExists(owner.neverRunMark(key)) && neverRun) {
                throw alreadyCreated();
            }
            Folders.sync(owner.nodes());
            KeyFile.create(files.keyFile(), seed);
            Folders.sync(dir);
        } catch (IOException e) {
            throw new SetupException("cannot make the folder " + dir + ": " + e, e);
        }
    }

    private void copyPublicFiles() throws IOException {
        Path genesisFile = dir.resolve(FILES.genesisFile());
        PublicFiles.write(genesisFile, Files.readAllBytes(owner.genesisFile()));
        if (node.layer() == Layer.EXECUTION) {
            PublicFiles.write(
                    GenesisFile.accountsBeside(genesisFile),
                    AccountsFile.readBeside(genesis, owner.genesisFile())
                            .packed()
                            .array());
        }
        PublicFiles.write(
                configFile(),
                new NodeConfig(FILES, Optional.empty(), Optional.empty(), sharedMachine, indexing).toToml());
    }

    private SetupException alreadyCreated() {
        return new SetupException(
                "%s has been created before, and may have signed since. If its folder is lost, run: granary node replace %s"
                        .formatted(node, node));
    }
}
