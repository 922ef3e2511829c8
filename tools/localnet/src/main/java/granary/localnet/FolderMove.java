package granary.localnet;

import granary.files.settings.HostAndPort;
import granary.member.charter.NodeMove;
import granary.member.node.NodeConfig;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.SignedGenesis;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import granary.runtime.disk.AtomicFile;
import granary.runtime.disk.DataFolder;
import granary.runtime.disk.DiskFailedException;
import granary.runtime.disk.MarkOrigin;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fits a stopped network to the place where its folder is now, which may be a copy or on another machine.
 *
 * <p>A copy of the whole folder is a ledger of its own from then on, since all its nodes went back together. So each copy
 * has a name, under which the machine remembers its vote marks. Otherwise all the orderers of the copy that ran less
 * lately would take themselves for restored, and none could vote. One node that is restored within a copy is noticed as
 * ever.
 *
 * <p>Copies share their genesis and their keys, so only ports keep a client of one from another. Ports belong to the path
 * at which the nodes were last started, and a folder at any other path takes new ones before it reaches any node.
 */
record FolderMove(NetworkFolder folder) {
    /** The secret is never written again, so its inode and the time of its last change tell one copy from another. */
    void nameThisCopy() throws IOException {
        replace(nameFile(), nameOfThisCopy());
    }

    /** Whether the folder has nodes, is stopped, and is not at the path to which its ports belong. */
    boolean isDisplaced() throws IOException {
        List<PidFile> pidFiles = folder.homes().stream().map(NodeHome::pidFile).toList();
        if (pidFiles.isEmpty()
                || pidFiles.stream()
                        .anyMatch(
                                file -> file.wasStartedHere() || file.process().isPresent())) {
            return false;
        }
        return isNewCopy()
                || pidFiles.stream().anyMatch(file -> file.startedIn().isPresent());
    }

    /** Returns the network's ports, which are new ones if it is displaced, or if any is taken. Hold the folder's lock. */
    PortRange adapt(Consumer<String> progress) throws IOException {
        requireOwnData();
        SignedGenesis signed = GenesisFile.readSigned(folder.genesis());
        var roster = new LocalRoster(folder, signed.genesis());
        PortRange ports = PortRange.of(roster.directory());
        boolean displaced = isDisplaced();
        boolean needsPorts = displaced || !ports.areFree();
        if ((needsPorts || isNewCopy())
                && roster.holdersOf(roster.directory().epoch().terms().seated()).stream()
                        .anyMatch(this::isRunByHand)) {
            return ports;
        }
        if (needsPorts) {
            // The old ports stay guarded meanwhile, so that they cannot be drawn again.
            try (var _ = ports) {
                ports = moveToFreePorts(signed, roster);
            }
            progress.accept("The ledger's %s, so it moves to the ports from %d. Renew any copy of %s that clients use."
                    .formatted(
                            displaced ? "folder was copied or moved" : "ports are taken",
                            ports.port(0),
                            folder.genesis()));
        }
        if (displaced) {
            new LocalGateway(folder.dir()).forgetPort();
            for (NodeHome home : folder.homes()) {
                Files.deleteIfExists(home.pidFile().file());
            }
        }
        vouchForMarksOfAWholeCopy(signed.genesis());
        if (isNewCopy()) {
            nameThisCopy();
        }
        return ports;
    }

    /** The name cannot tell: a change of owner makes a new one, and a copy that is brought up to date keeps its own. */
    private void vouchForMarksOfAWholeCopy(Genesis genesis) throws IOException {
        var origins = new ArrayList<MarkOrigin>();
        boolean hasOriginal = false;
        for (NodeHome home : folder.homes()) {
            origins.add(new MarkOrigin(home.files().voteMarkFile(home.seat()), genesis.network()));
            hasOriginal |= origins.getLast().isOriginal();
        }
        if (!hasOriginal) {
            for (MarkOrigin origin : origins) {
                origin.delete();
            }
        }
    }

    /** A copy keeps the links to data that was moved out of the folder, and so would write into the original's. */
    private void requireOwnData() throws IOException {
        if (!isDisplaced() || wasRenamed()) {
            return;
        }
        for (NodeHome home : folder.homes()) {
            // A retired node's folder keeps only its log.
            if (Files.notExists(home.config())) {
                continue;
            }
            Path data = NodeConfig.read(home.config()).files().dataDir();
            if (Files.exists(data) && !data.toRealPath().startsWith(folder.dir().toRealPath())) {
                throw new SetupException(
                        "%s is a copy, but its nodes' data is still the original's, such as %s. Put a copy of each node's data in that node's folder, as 'data'. 'cp -aL' of the original does that"
                                .formatted(folder.dir(), data.toRealPath()));
            }
        }
    }

    /** A change of mode or owner makes a new name, but keeps the inode. So does a clone of the file system, whose original stays. */
    private boolean wasRenamed() throws IOException {
        return Files.exists(nameFile())
                && Files.readString(nameFile()).startsWith(inode() + " ")
                && folder.homes().stream()
                        .flatMap(home -> home.pidFile().startedIn().stream())
                        .noneMatch(Files::exists);
    }

    private PortRange moveToFreePorts(SignedGenesis signed, LocalRoster roster) throws IOException {
        int founders = signed.genesis().nodes().size();
        List<SignedAddress> later = roster.directory().contents().addresses();
        PortRange ports = PortRange.findFree(founders + later.size());
        for (int moved = 0; moved < later.size(); moved++) {
            move(later.get(moved).key(), ports.port(founders + moved), roster);
        }
        replace(
                folder.genesis(),
                GenesisFile.toJson(new SignedGenesis(at(ports, signed.genesis()), signed.signatures())));
        return ports;
    }

    /** A signed address goes before the one in genesis. A leaver that has been deleted keeps its own. */
    private static void move(PublicKey key, int port, LocalRoster roster) {
        Path keyFile = roster.homeOf(roster.directory().seatOf(key).orElseThrow(), key)
                .files()
                .keyFile();
        if (Files.exists(keyFile)) {
            roster.publish(
                    NodeMove.to(new HostAndPort(PortRange.HOST, port), NodeFiles.signer(keyFile), roster.directory()));
        }
    }

    /** A node that {@code node run} started has no pid file, but has locked its data. */
    private boolean isRunByHand(NodeHome node) {
        try (var _ = DataFolder.hold(node.files().dataDir(), node.seat().layer())) {
            return false;
        } catch (DiskFailedException _) {
            return true;
        }
    }

    /** Addresses are neither hashed nor signed, so this is the same network. */
    private static Genesis at(PortRange ports, Genesis genesis) {
        var committees = new ArrayList<Committee>();
        int taken = 0;
        for (Layer layer : Layer.values()) {
            var seats = new ArrayList<Seat>();
            for (Seat seat : genesis.committee(layer).seats()) {
                seats.add(new Seat(seat.member(), seat.key(), seat.host(), ports.port(taken++)));
            }
            committees.add(new Committee(layer, seats));
        }
        return genesis.withAddressesOf(List.copyOf(committees));
    }

    private Path nameFile() {
        return NodeFiles.copyNameBeside(folder.genesis());
    }

    private boolean isNewCopy() throws IOException {
        return Files.notExists(nameFile()) || !Files.readString(nameFile()).equals(nameOfThisCopy());
    }

    private Object inode() throws IOException {
        return Files.getAttribute(folder.secret(), "unix:ino");
    }

    private String nameOfThisCopy() throws IOException {
        return inode() + " " + Files.getAttribute(folder.secret(), "unix:ctime") + "\n";
    }

    private static void replace(Path file, String text) throws IOException {
        AtomicFile.publish(file, text.getBytes(StandardCharsets.UTF_8));
    }
}
