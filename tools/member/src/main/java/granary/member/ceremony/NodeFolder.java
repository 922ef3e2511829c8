package granary.member.ceremony;

import granary.execution.index.IndexMode;
import granary.member.node.NodeConfig;
import granary.protocol.charter.Amendment;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Terms;
import granary.protocol.membership.Directory;
import granary.protocol.register.AccountsFile;
import granary.runtime.DirectoryFile;
import granary.runtime.DirectorySource;
import granary.runtime.KeyFile;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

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
    private final Directory directory;
    private final NodeId node;
    private final PublicKey key;
    private final Path dir;
    private final boolean sharedMachine;
    private final IndexMode indexing;

    /** Prepares the folder of the node that has the seat in the newest epoch that the owner knows of. */
    public NodeFolder(MemberFolder owner, NodeId node, Path dir, boolean sharedMachine) {
        this(owner, directory -> directory.epoch().terms(), node, dir, sharedMachine);
    }

    private NodeFolder(
            MemberFolder owner, Function<Directory, Terms> chosen, NodeId node, Path dir, boolean sharedMachine) {
        this.owner = owner;
        this.node = node;
        this.dir = dir;
        this.sharedMachine = sharedMachine;
        genesis = owner.genesis();
        directory = DirectorySource.besideGenesis(genesis, owner.genesisFile()).directory();
        Terms terms = chosen.apply(directory);
        indexing = IndexMode.suggestedFor(node, terms);
        int member = owner.memberNumber();
        List<NodeId> own = terms.seated().stream()
                .filter(seat -> terms.seat(seat).member() == member)
                .toList();
        if (!own.contains(node)) {
            throw new SetupException(node + " is not yours. Your nodes are " + own);
        }
        key = terms.seat(node).key();
    }

    /** Prepares the folder of the node that the pending amendment would give the seat. */
    public static NodeFolder ofNewcomer(MemberFolder owner, NodeId node, Path dir, boolean sharedMachine) {
        Function<Directory, Terms> next = directory -> directory
                .amendment()
                .map(Amendment::terms)
                .filter(terms -> terms.newcomersSince(directory.epoch().terms()).contains(node))
                .orElseThrow(() -> new SetupException(
                        "no pending amendment has a newcomer for %s. It must first be submitted with enough signatures"
                                .formatted(node)));
        return new NodeFolder(owner, next, node, dir, sharedMachine);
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

    /** Makes a folder for a newcomer, or for a node whose machine or disk is gone. The node starts empty, and recovers before it signs. */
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
            // Under its systemd unit, a node cannot make this folder itself.
            Files.createDirectory(files.keptDirectoryFile().resolveSibling(""));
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
        if (!directory.isEmpty()) {
            DirectoryFile.write(DirectoryFile.beside(genesisFile), directory);
        }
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
