package granary.runtime;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.membership.Directory;
import granary.protocol.port.NodeIdentity;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.VoteMarkFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The paths from which a node starts: its genesis file, key file and data folder. The key lives outside the data
 * folder, so that it outlasts a wipe.
 *
 * @param markDir the folder of the vote mark, if that is not {@code mark} beside the key
 */
public record NodeFiles(Path genesisFile, Path keyFile, Path dataDir, Optional<Path> markDir) {
    public NodeFiles(Path genesisFile, Path keyFile, Path dataDir) {
        this(genesisFile, keyFile, dataDir, Optional.empty());
    }

    /**
     * The key says which of the network's nodes this is. This method refuses a genesis that lacks any member's
     * signature.
     */
    public NodeIdentity identity() {
        return identityIn(directory().directory());
    }

    public NodeIdentity identityIn(Directory directory) {
        Signer signer = signer(keyFile);
        NodeId seat = holderOf(signer, naming(signer, directory));
        return new NodeIdentity(
                seat, signer, directory.verifier(), false, Role.of(signer.publicKey(), seat, directory.epoch()));
    }

    /**
     * Returns a directory that has this node's seat and address, if there is any. The present one drops a newcomer whose charter is
     * overtaken, which must still start and dial its peers, since members may sign for it again.
     */
    public Directory naming(Signer key, Directory present) {
        if (present.seatOf(key.publicKey()).isPresent() || wasSeated(key, present.epoch())) {
            return present;
        }
        Directory founding = Directory.of(present.verifier().at(Epoch.FIRST_EPOCH));
        return Stream.of(joinedDirectoryFile(), DirectoryFile.beside(keyFile), DirectoryFile.beside(genesisFile))
                .map(file -> DirectoryFile.readIfThere(file, founding))
                .filter(earlier -> earlier.seatOf(key.publicKey()).isPresent())
                .findFirst()
                .orElse(present);
    }

    /** Keeps the directory that names this newcomer, for {@link #naming}. The operator may replace the others. */
    public void keepJoined(Directory naming) {
        DirectoryFile.write(joinedDirectoryFile(), naming);
    }

    private Path joinedDirectoryFile() {
        return keptDirectoryFile().resolveSibling(keyFile.getFileName() + ".joined");
    }

    private static boolean wasSeated(Signer key, Epoch epoch) {
        return epoch.history().stream()
                .anyMatch(earlier -> earlier.terms().seatOf(key.publicKey()).isPresent());
    }

    /** Merges the directories that the operator has put beside the genesis file and the key with the one that the node keeps itself. */
    public DirectorySource directory() {
        return directoryOf(GenesisFile.readAgreed(genesisFile));
    }

    /** As {@link #directory}, for a caller that has already read the genesis file. */
    public DirectorySource directoryOf(Genesis genesis) {
        DirectorySource given =
                DirectorySource.besideGenesis(genesis, genesisFile).keptIn(DirectoryFile.beside(keyFile));
        try {
            return given.keptIn(keptDirectoryFile());
        } catch (SetupException damaged) {
            LoggerFactory.getLogger(NodeFiles.class)
                    .warn(
                            "{} cannot be used, so the node takes its directory from its disk and its peers",
                            keptDirectoryFile(),
                            damaged.getCause());
            return new DirectorySource(given.directory(), Optional.of(keptDirectoryFile()), List.of());
        }
    }

    /** A node keeps its directory with its vote mark, which is the one place outside its data that it may write to. */
    public Path keptDirectoryFile() {
        return markDir.orElse(keyFile.resolveSibling("mark")).resolve(keyFile.getFileName() + ".directory");
    }

    /** An orderer's or executor's vote mark is beside its key, and has a folder of its own, so that the key's may be read-only. */
    public Path voteMarkFile(NodeId orderer) {
        Path besideKey = voteMarkIn(keyFile.resolveSibling(""), orderer);
        return markDir.map(folder -> folder.resolve(besideKey.getFileName())).orElse(besideKey);
    }

    public static Path voteMarkIn(Path keyFolder, NodeId orderer) {
        return keyFolder.resolve("mark").resolve(orderer.layer() + "-" + orderer.index());
    }

    public VoteMarkFile voteMark(Hash network, NodeId orderer) {
        return new VoteMarkFile(voteMarkOutsideData(orderer), network, orderer, seedOfNotes());
    }

    /** Only a local network has this file. Each copy of its folder runs the same keys, under a name of its own. */
    public static Path copyNameBeside(Path genesisFile) {
        return genesisFile.resolveSibling("local-copy");
    }

    /** The machine heeds only those notes of a vote mark that were made with the same seed. */
    private byte[] seedOfNotes() {
        var seed = new LayoutWriter().raw(KeyFile.read(keyFile));
        Path copyName = copyNameBeside(genesisFile);
        try {
            return (Files.notExists(copyName) ? seed : seed.raw(Files.readAllBytes(copyName))).toArray();
        } catch (IOException e) {
            throw SetupException.unreadable(copyName, e);
        }
    }

    /**
     * Refuses to start where the mark is missing and cannot be made. Waiting would not do: the systemd unit lets a node
     * write only to a folder that was there before its process began.
     */
    public void requireFolderForVoteMark(NodeId orderer) {
        Path mark = voteMarkFile(orderer).toAbsolutePath();
        Path folder = mark.resolveSibling("");
        Path nearest = Files.notExists(folder, LinkOption.NOFOLLOW_LINKS) ? folder.resolveSibling("") : folder;
        if (Files.notExists(mark, LinkOption.NOFOLLOW_LINKS)
                && Files.isDirectory(nearest)
                && !Files.isWritable(nearest)) {
            throw new SetupException("the vote mark " + mark + " is missing, and this node may not write to " + nearest
                    + ". If the key is on a read-only mount, set 'mark' in node.toml to a folder on a lasting disk"
                    + ". Put the true 'mark' folder back if it was only left behind, but never a copy. Otherwise make an"
                    + " empty one that the node's user owns, and "
                    + (orderer.layer() == Layer.ORDERING
                            ? "the orderer will take a fence"
                            : "the executor will begin a new mark"));
        }
    }

    /** Refuses to start a node that could not keep its directory, since it would halt at the first amendment. */
    public void requireFolderForDirectory() {
        Path folder = keptDirectoryFile().toAbsolutePath().resolveSibling("");
        Path nearest = Files.notExists(folder, LinkOption.NOFOLLOW_LINKS) ? folder.resolveSibling("") : folder;
        if (Files.isDirectory(nearest) && !Files.isWritable(nearest)) {
            throw new SetupException(
                    "a node keeps its directory in " + folder + ", and this one may not write to " + nearest
                            + ". Make that folder for the node's user, or set 'mark' in node.toml to another on a lasting disk");
        }
    }

    /** Refuses a mark inside the data folder, where a restore would take it back together with the data. */
    private Path voteMarkOutsideData(NodeId orderer) {
        Path file = voteMarkFile(orderer);
        if (withoutLinks(file).startsWith(withoutLinks(dataDir))) {
            throw new SetupException(
                    "the vote mark %s is inside the data folder %s. Keep the key, and the folder 'mark' beside it, outside"
                            .formatted(file, dataDir));
        }
        return file;
    }

    /** Creates the data, and any vote mark, of a node that has never run. See {@link NodeHost#createData}. */
    public void create(Epoch epoch, NodeId node) {
        NodeHost.createData(epoch, node, dataDir);
        if (node.layer() != Layer.STORAGE) {
            try {
                VoteMarkFile.create(voteMarkOutsideData(node), epoch.network(), node);
            } catch (DiskFailedException e) {
                throw new SetupException("cannot create " + node + ": " + e.getMessage(), e);
            }
        }
    }

    public static Signer signer(Path keyFile) {
        return Ed25519.SCHEME.signer(KeyFile.read(keyFile));
    }

    public static NodeId holderOf(Signer key, Directory directory) {
        Epoch epoch = directory.epoch();
        return directory
                .seatOf(key.publicKey())
                .orElseThrow(() -> new SetupException(
                        wasSeated(key, epoch)
                                ? "the key has retired from the network '%s'. Delete this node's data, and erase its key"
                                        .formatted(epoch.name())
                                : ("the key is no node's in the network '%s'. Use a node's key, and the genesis that names it."
                                                + " A key that came later also needs the file 'directory' beside it")
                                        .formatted(epoch.name())));
    }

    /** Follows the links in as much of the path as exists. */
    private static Path withoutLinks(Path path) {
        Path absolute = path.toAbsolutePath();
        try {
            return absolute.toRealPath();
        } catch (IOException e) {
            Path parent = absolute.getParent();
            return parent == null ? absolute : withoutLinks(parent).resolve(parent.relativize(absolute));
        }
    }
}
