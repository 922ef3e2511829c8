package granary.localnet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.NodeId;
import granary.protocol.port.VoteMark;
import granary.protocol.register.AccountsFile;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.transaction.Keyring;
import granary.runtime.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What needs a network's folder, but none of its nodes. */
class LocalNetworkTest {
    private static final NetworkPlan SHARED =
            new NetworkPlan(NetworkPlan.Size.SMALL, 100, 7, NetworkPlan.Signing.SHARED);
    private static final NodeId NODE = NodeId.storage(0);

    @TempDir
    Path dir;

    @Test
    void theOpeningAccountsMatchTheKeysThatALaterCommandDerives() throws IOException {
        LocalNetwork.create(dir, SHARED).close();
        try (LocalNetwork network = LocalNetwork.open(dir)) {
            List<OpeningAccounts.Opening> accounts =
                    AccountsFile.readBeside(network.genesis(), network.genesisFile()).stream()
                            .toList();

            assertThat(network.plan()).isEqualTo(SHARED);
            assertThat(accounts.get(47))
                    .isEqualTo(new OpeningAccounts.Opening(
                            47,
                            NetworkPlan.DEMO_ASSET.asset(),
                            Keyring.of(network.keys().account(2).publicKey()),
                            7));
            assertThat(accounts.get(48).keys()).isNotEqualTo(accounts.get(47).keys());
            assertThat(network.genesis().ownershipWarnings()).isEmpty();
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve("secret"))))
                    .isEqualTo("rw-------");
        }
    }

    @Test
    void anInterruptedCreationStartsOverButAFinishedOneIsNeverOverwritten() throws IOException {
        LocalNetwork.create(dir, SHARED).close();
        assertThatThrownBy(() -> LocalNetwork.create(dir, SHARED)).hasMessageContaining("already holds a ledger");

        Files.createFile(new NetworkFolder(dir).unfinished());
        assertThat(LocalNetwork.exists(dir)).isFalse();
        LocalNetwork.create(dir, SHARED).close();
        assertThat(LocalNetwork.exists(dir)).isTrue();
    }

    @Test
    void aNewNetworkReplacesNothingThatItFindsInItsFolder() throws IOException {
        for (String name : List.of("example/notes.txt", "accounts.bin")) {
            Path folder = Files.createTempDirectory(dir, "used");
            Files.createDirectories(folder.resolve(name).getParent());
            Files.writeString(folder.resolve(name), "mine");
            Files.createFile(folder.resolve("unfinished"));

            assertThatThrownBy(() -> LocalNetwork.create(folder, SHARED).close())
                    .hasMessageContaining("would replace");
            assertThat(folder.resolve(name)).hasContent("mine");
        }
    }

    @Test
    void networksMadeAtOnceShareNoPort() {
        List<PortRange> ranges = IntStream.range(0, 20)
                .parallel()
                .mapToObj(_ -> PortRange.findFree(104))
                .toList();
        ranges.forEach(PortRange::close);
        assertThat(ranges.stream().flatMap(range -> IntStream.range(0, 104).mapToObj(range::port)))
                .doesNotHaveDuplicates()
                .allMatch(port -> port < 16384);
    }

    @Test
    void onlyTheVeryProcessThatThisFolderStartedIsStopped() throws IOException {
        Process ours = new ProcessBuilder("cat").start();
        Process stranger = new ProcessBuilder("cat").start();
        try {
            Path original = pidFile("original");
            new PidFile(original).write(ours.toHandle());
            Files.copy(original, pidFile("copy"));
            Path stale = pidFile("stale");
            new PidFile(stale).write(ProcessHandle.current());
            Files.writeString(stale, Files.readString(stale).replaceFirst("\\d+", Long.toString(stranger.pid())));

            assertThat(LocalNetwork.stopAll(dir.resolve("copy"))).isEmpty();
            assertThat(LocalNetwork.stopAll(dir.resolve("stale"))).isEmpty();
            assertThat(List.of(ours, stranger)).allMatch(Process::isAlive);

            assertThat(LocalNetwork.stopAll(dir.resolve("original"))).containsExactly(NODE);
            assertThat(ours.onExit()).succeedsWithin(Duration.ofMinutes(1));
        } finally {
            ours.destroyForcibly();
            stranger.destroyForcibly();
        }
    }

    @Test
    void aProcessIsStoppedThoughItsFolderWasRenamed() throws IOException {
        Process ours = new ProcessBuilder("cat").start();
        try {
            new PidFile(pidFile("first")).write(ours.toHandle());
            Files.move(dir.resolve("first"), dir.resolve("second"));

            assertThat(LocalNetwork.stopAll(dir.resolve("second"))).containsExactly(NODE);
            assertThat(ours.onExit()).succeedsWithin(Duration.ofMinutes(1));
        } finally {
            ours.destroyForcibly();
        }
    }

    @Test
    void aCopyHasPortsOfItsOwnFromItsFirstCommandOn() throws IOException {
        Path original = networkThatHasRun();
        Path resumed = copy(original, "resumed");
        Path opened = copy(original, "opened");
        List<Integer> first = portsOf(LocalNetwork.open(original));

        List<Integer> second = portsOf(LocalNetwork.openToResume(resumed, _ -> {}));

        assertThat(second).doesNotContainAnyElementsOf(first);
        assertThat(new LocalGateway(resumed).url()).isEmpty();
        assertThat(portsOf(LocalNetwork.open(opened))).doesNotContainAnyElementsOf(first);
        assertThat(portsOf(LocalNetwork.open(resumed))).isEqualTo(second);
        assertThat(portsOf(LocalNetwork.open(original))).isEqualTo(first);
    }

    @Test
    void aFolderWithNoNodesIsAClientOfItsOriginal() throws IOException {
        Path original = networkThatHasRun();
        Path client = copy(original, "client");
        Folders.delete(client.resolve("nodes"));

        assertThat(portsOf(LocalNetwork.open(client))).isEqualTo(portsOf(LocalNetwork.open(original)));
    }

    @Test
    void aBackupThatIsRestoredInPlaceKeepsItsPorts() throws IOException {
        Path original = networkThatHasRun();
        List<Integer> ports = portsOf(LocalNetwork.open(original));
        Path backup = copy(original, "backup");
        Folders.delete(original);

        assertThat(portsOf(LocalNetwork.open(copy(backup, "original")))).isEqualTo(ports);
    }

    @Test
    void aCopyWhoseDataIsTheOriginalsIsRefusedButARenamedFolderIsNot() throws IOException {
        Path original = networkThatHasRun();
        try (LocalNetwork network = LocalNetwork.open(original)) {
            network.moveData(dir.resolve("disk"));
        }
        Path copy = copy(original, "copy");
        Path renamed = Files.move(original, dir.resolve("renamed"));

        assertThatThrownBy(() -> LocalNetwork.openToResume(copy, _ -> {}).close())
                .hasMessageContainingAll("is a copy", "disk/ordering-0");
        assertThatThrownBy(() -> LocalNetwork.open(copy).close()).hasMessageContaining("is a copy");
        assertThat(portsOf(LocalNetwork.openToResume(renamed, _ -> {}))).hasSize(12);
    }

    @Test
    void movedDataStaysWithThePathAtWhichABackupIsRestored() throws IOException {
        Path original = networkThatHasRun();
        try (LocalNetwork network = LocalNetwork.open(original)) {
            network.moveData(dir.resolve("disk"));
        }
        Path setAside = Files.move(original, dir.resolve("set-aside"));

        assertThat(portsOf(LocalNetwork.openToResume(copy(setAside, "original"), _ -> {})))
                .hasSize(12);
        assertThatThrownBy(() -> LocalNetwork.open(setAside).close()).hasMessageContaining("is a copy");
    }

    /** B2210. The copy's machine remembers none of its marks, and all its nodes would otherwise count as restored. */
    @Test
    void theMarksOfACopyOfTheWholeNetworkAreBelievedButNotThoseOfOneRestoredNode() throws IOException {
        Path original = networkThatHasRun();
        Hash network = GenesisFile.read(new NetworkFolder(original).genesis()).network();
        NodeId orderer = NodeId.ordering(1);
        var stamp = new VoteMark.Stamp(1, 1);
        writeAndReboot(new NetworkFolder(original), network, orderer, stamp);
        var copy = new NetworkFolder(copy(original, "copy"));

        LocalNetwork.open(copy.dir()).close();
        assertThat(copy.files(orderer).voteMark(network, orderer).read()).isEqualTo(stamp);

        writeAndReboot(copy, network, NodeId.ordering(0), stamp);
        Folders.delete(copy.home(orderer));
        var _ = copy(new NetworkFolder(original).home(orderer), "copy/nodes/ordering-1");
        Files.setAttribute(copy.secret(), "unix:mode", 0400);
        LocalNetwork.openToResume(copy.dir(), _ -> {}).close();
        assertThat(copy.files(orderer).voteMark(network, orderer).read()).isNull();
    }

    private static void writeAndReboot(NetworkFolder folder, Hash network, NodeId node, VoteMark.Stamp stamp)
            throws IOException {
        folder.files(node).voteMark(network, node).write(stamp);
        try (var notes = Files.newDirectoryStream(Path.of("/dev/shm"), "*" + network + "*")) {
            for (Path note : notes) {
                Files.delete(note);
            }
        }
    }

    private Path networkThatHasRun() throws IOException {
        Path folder = dir.resolve("original");
        LocalNetwork.create(folder, SHARED).close();
        Process node = new ProcessBuilder("cat").start();
        new PidFile(pidFile("original")).write(node.toHandle());
        node.destroyForcibly().onExit().join();
        Files.writeString(Files.createDirectories(folder.resolve("gateway")).resolve("port"), "4097\n");
        return folder;
    }

    private Path copy(Path folder, String name) throws IOException {
        Path copy = dir.resolve(name);
        assertThat(new ProcessBuilder("cp", "-a", folder.toString(), copy.toString())
                        .start()
                        .onExit()
                        .join()
                        .exitValue())
                .isZero();
        return copy;
    }

    private static List<Integer> portsOf(LocalNetwork network) {
        try (network) {
            return network.nodes().stream()
                    .map(node -> network.genesis().seat(node).port())
                    .toList();
        }
    }

    private Path pidFile(String network) throws IOException {
        var networkFolder = new NetworkFolder(dir.resolve(network));
        Files.createDirectories(networkFolder.home(NODE));
        return networkFolder.founder(NODE).pidFile().file();
    }
}
