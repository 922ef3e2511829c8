package granary.runtime;

import granary.protocol.crypto.Ed25519;
import granary.protocol.genesis.Epoch;
import granary.protocol.membership.Address;
import granary.protocol.membership.Directory;
import granary.protocol.verify.Verifier;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What a node or a client knows of the network when it starts, and where it keeps what it learns.
 *
 * @param file empty if what is learnt is kept only in memory
 * @param contacts addresses at which some node of the network listens, for when none in the directory does any more
 */
public record DirectorySource(Directory directory, Optional<Path> file, List<Address> contacts) {
    public DirectorySource {
        contacts = List.copyOf(contacts);
    }

    public static DirectorySource of(Epoch epoch) {
        return of(Directory.of(new Verifier(epoch, Ed25519.SCHEME)));
    }

    public static DirectorySource of(Directory directory) {
        return new DirectorySource(directory, Optional.empty(), List.of());
    }

    /** Keeps nothing, so retired keys can fool its client after a restart. It is for tests and benchmarks. */
    public static DirectorySource unstored(Verifier verifier) {
        return of(Directory.of(verifier));
    }

    /** Keeps the handovers and the nodes' addresses in the file {@code directory}, beside the genesis file. */
    public static DirectorySource besideGenesis(Epoch genesis, Path genesisFile) {
        return of(genesis).keptIn(DirectoryFile.beside(genesisFile));
    }

    /** Reads the file now, if it is there, and has it kept up to date. */
    public DirectorySource keptIn(Path path) {
        return new DirectorySource(DirectoryFile.readIfThere(path, directory), Optional.of(path), contacts);
    }

    public DirectorySource withContacts(List<Address> addresses) {
        return new DirectorySource(directory, file, addresses);
    }
}
