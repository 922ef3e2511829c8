package granary.localnet;

import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.membership.Directory;
import granary.runtime.DirectoryFile;
import granary.runtime.DirectorySource;
import java.nio.file.Files;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Says which folder of a local network holds which node, as of the newest directory that is known there. This class is thread-safe. */
final class LocalRoster {
    private final NetworkFolder folder;
    private volatile Directory directory;

    LocalRoster(NetworkFolder folder, Genesis genesis) {
        this.folder = folder;
        directory = DirectorySource.besideGenesis(genesis, folder.genesis()).directory();
        if (directory.isEmpty() || directory.amendment().isPresent()) {
            // The file may have been lost, or its writer interrupted before the handover came.
            learnFromNodes();
        }
    }

    Directory directory() {
        return directory;
    }

    /** Takes in what another command has published. */
    synchronized Directory reread() {
        directory = DirectoryFile.readIfThere(DirectoryFile.beside(folder.genesis()), directory);
        return directory;
    }

    synchronized void learnFromNodes() {
        for (NodeHome home : folder.homes()) {
            directory = DirectoryFile.readIfThere(home.files().keptDirectoryFile(), directory);
        }
    }

    synchronized void learn(Directory other) {
        if (!other.equals(directory)) {
            directory = directory.with(other.contents());
        }
    }

    synchronized void takeIfLater(Directory verified) {
        if (verified.epoch().number() > directory.epoch().number()) {
            directory = verified;
        }
    }

    /** Also writes the file that every node and client of the folder reads as it starts. */
    synchronized void publish(Directory other) {
        learn(other);
        DirectoryFile.write(DirectoryFile.beside(folder.genesis()), directory);
    }

    /** A vacant seat has a folder that does not exist. */
    NodeHome holderOf(NodeId seat) {
        return homeOf(seat, directory.epoch().terms().seat(seat).key());
    }

    List<NodeHome> holdersOf(Collection<NodeId> seats) {
        return seats.stream().map(this::holderOf).toList();
    }

    NodeHome homeOf(NodeId seat, PublicKey key) {
        return directory.epoch().genesis().terms().seat(seat).key().equals(key)
                ? folder.founder(seat)
                : folder.successor(seat, key);
    }

    /** Returns the keys of the newcomers, or of the leavers, that have a folder. */
    SortedMap<NodeId, PublicKey> guests(Role role) {
        var keys = new TreeMap<NodeId, PublicKey>();
        directory.nodes().forEach((key, peer) -> {
            if (peer instanceof Guest guest
                    && guest.role() == role
                    && Files.exists(homeOf(guest.seat(), key).files().keyFile())) {
                keys.put(guest.seat(), key);
            }
        });
        return keys;
    }

    List<NodeHome> homesOf(Role guests) {
        return guests(guests).entrySet().stream()
                .map(guest -> homeOf(guest.getKey(), guest.getValue()))
                .toList();
    }

    /** Returns the folders of keys that have retired, and of newcomers whose amendment was never pending or has been overtaken. */
    List<NodeHome> strays() {
        Set<NodeHome> inUse = directory.nodes().entrySet().stream()
                .map(node -> homeOf((NodeId) node.getValue().principal(), node.getKey()))
                .collect(Collectors.toSet());
        return folder.homes().stream().filter(home -> !inUse.contains(home)).toList();
    }
}
