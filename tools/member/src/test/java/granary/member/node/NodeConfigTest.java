package granary.member.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.execution.HeapRequirement;
import granary.execution.index.IndexMode;
import granary.files.settings.HostAndPort;
import granary.protocol.charter.Amendment;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.GenesisFile;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.SignedGenesis;
import granary.protocol.genesis.Terms;
import granary.protocol.genesis.Timing;
import granary.protocol.membership.Directory;
import granary.protocol.port.VoteMark;
import granary.protocol.register.OpeningAccounts;
import granary.protocol.transaction.AssetId;
import granary.protocol.transaction.Goods;
import granary.protocol.transaction.Keyring;
import granary.protocol.transaction.Operation;
import granary.protocol.verify.Verifier;
import granary.runtime.DirectoryFile;
import granary.runtime.KeyFile;
import granary.runtime.NodeFiles;
import granary.runtime.SetupException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    private static final String GOOD = "genesis = 'genesis.json'\nkey = 'node.key'\ndata = 'data'\n";
    private static final List<Signer> MEMBERS = List.of(signer(100), signer(101));
    private static final Genesis GENESIS = genesis("harvest");

    @TempDir
    Path folder;

    @BeforeEach
    void layOutANode() throws IOException {
        GenesisFile.write(SignedGenesis.byAll(GENESIS, MEMBERS), folder.resolve("genesis.json"));
        KeyFile.create(folder.resolve("node.key"), seed(6));
        KeyFile.create(folder.resolve("stranger.key"), seed(77));
        Files.createDirectory(folder.resolve("data"));
    }

    /** B2707. Debian's /etc/hosts gives a machine's own name a loopback address. */
    @Test
    void aNodeThatIsKnownByANameListensOnEveryInterface() {
        assertThat(HostAndPort.parse("bank.example:7100").forCallers()).isEqualTo(new InetSocketAddress(7100));
        assertThat(Stream.of("127.0.0.1:7100", "[::1]:7100", "localhost:7100"))
                .allMatch(
                        own -> HostAndPort.parse(own).forCallers().getAddress().isLoopbackAddress());
    }

    @Test
    void whatIsWrittenIsReadWithPathsFromTheFilesFolder() throws IOException {
        var relative = new NodeFiles(Path.of("genesis.json"), Path.of("node.key"), Path.of("data"));
        Optional<HostAndPort> listen = Optional.of(new HostAndPort("::", 7100));

        NodeConfig config =
                read(new NodeConfig(relative, listen, Optional.of(new HostAndPort("::1", 9100)), true, IndexMode.KEEP)
                        .toToml());

        assertThat(config.files().dataDir()).isEqualTo(folder.resolve("data"));
        assertThat(config.files().identity().self()).isEqualTo(NodeId.storage(2));
        assertThat(config.listen()).isEqualTo(listen);
        assertThat(config.sharedMachine()).isTrue();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            lisen = "a:1"           | there is no setting 'lisen'. Remove it, or write one of: genesis, key, data, listen
            [node]                  | this file has no sections. Remove 'node'
            listen = 7100           | 'listen' must be text in quotes, such as: listen = "0.0.0.0:7100"
            listen = 0.0.0.0:7100   | on a line such as: listen = "0.0.0.0:7100"
            listen = "7100"         | write HOST:PORT
            listen = "a:70000"      | choose one from 1 to 65535
            shared_machine = "yes"  | must be true or false, without quotes
            key = "node.key"        | Give each setting once
            """)
    void aMistakeIsNamedWithItsLineAndItsFix(String line, String complaint) {
        assertRefused(GOOD + line + "\n", "node.toml, line 4: ", complaint);
    }

    @Test
    void everyMistakeIsToldAtOnce() {
        assertRefused(
                "genesis = 'gone.json'\ndata = 'unmounted'\ncolour = 1\n",
                "line 1: genesis: there is no file",
                "line 2: data: there is no folder",
                "line 3: there is no setting 'colour'",
                "'key' is missing. Add a line such as: key = \"node.key\"");
    }

    /** Kubernetes mounts a secret as a link into a folder that only it may change. */
    @Test
    void aMountedSecretServesAsTheKeyWithTheMarkElsewhere() throws IOException {
        Path mounted = Files.createDirectories(folder.resolve("secret/..data")).resolve("node.key");
        Files.setPosixFilePermissions(
                Files.move(folder.resolve("node.key"), mounted), PosixFilePermissions.fromString("r--r-----"));
        Files.createSymbolicLink(folder.resolve("secret/node.key"), mounted);
        var files = new NodeFiles(
                Path.of("genesis.json"), Path.of("secret/node.key"), Path.of("data"), Optional.of(Path.of("volume")));

        NodeFiles read = read(new NodeConfig(files, Optional.empty(), Optional.empty(), false, IndexMode.OFF).toToml())
                .files();
        read.requireFolderForVoteMark(NodeId.ordering(1));
        read.voteMark(GENESIS.network(), NodeId.ordering(1)).write(VoteMark.Stamp.FIRST);

        assertThat(read.identity().self()).isEqualTo(NodeId.storage(2));
        assertThat(folder.resolve("volume/ordering-1")).isNotEmptyFile();
        assertThat(folder.resolve("secret/mark")).doesNotExist();
    }

    @Test
    void aKeyThatOthersCanReadIsRefused() throws IOException {
        Files.setPosixFilePermissions(folder.resolve("node.key"), PosixFilePermissions.fromString("rw-r-----"));

        assertRefused(GOOD, "line 2", "chmod 600");
    }

    @Test
    void aStrangersKeyIsRefused() {
        assertRefused(GOOD.replace("node.key", "stranger.key"), "line 2", "no node's in the network 'harvest'");
    }

    @Test
    void aGenesisIsRefusedUnlessEveryMemberHasSignedThatVeryOne() throws IOException {
        Path file = folder.resolve("genesis.json");
        var files = new NodeFiles(file, folder.resolve("node.key"), folder.resolve("data"));
        SignedGenesis byTheBank = SignedGenesis.byAll(GENESIS, MEMBERS.subList(0, 1));
        for (SignedGenesis lacking : List.of(
                byTheBank,
                byTheBank.with(1, SignedGenesis.sign(GENESIS, MEMBERS.get(0))),
                byTheBank.with(1, SignedGenesis.sign(genesis("another"), MEMBERS.get(1))))) {
            GenesisFile.write(lacking, file);

            assertRefused(GOOD, "line 1", "lacks a valid signature from Mill.");
            assertThatThrownBy(files::identity).isInstanceOf(MalformedException.class);
            assertThat(GenesisFile.read(file).network()).isEqualTo(GENESIS.network());
        }
    }

    @Test
    void anExecutorWithTooSmallAHeapSaysWhatItNeeds() {
        Genesis genesis = genesis("harvest");
        HeapRequirement needed = HeapRequirement.of(genesis);
        long neededMib = needed.mebibytes();

        assertThatThrownBy(() -> ProductionNode.requireHeap(needed, (neededMib << 20) - 1))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("a heap of %,d MiB".formatted(neededMib));
        ProductionNode.requireHeap(needed, neededMib << 20);
    }

    @Test
    void anExecutorNeedsRoomForASecondLedger() {
        Genesis genesis = genesis("harvest");
        HeapRequirement needed = HeapRequirement.of(genesis);

        assertThatThrownBy(() -> ProductionNode.requireHeap(needed, needed.oneLedgerMebibytes() << 20))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("a heap of %,d MiB".formatted(needed.mebibytes()));
        ProductionNode.requireHeap(needed, needed.mebibytes() << 20);
    }

    @Test
    void aNewcomerWhoseCharterWasOvertakenStillKnowsItsSeat() throws IOException {
        NodeId seat = NodeId.storage(2);
        Directory joined =
                pending(GENESIS.terms().withSeat(seat, new Seat(0, signer(77).publicKey())), 1);
        Directory overtaken = pending(GENESIS.terms(), 2);
        String toml = GOOD.replace("node.key", "stranger.key");
        DirectoryFile.write(folder.resolve("directory"), joined);
        NodeFiles files = read(toml).files();

        DirectoryFile.write(files.keptDirectoryFile(), overtaken);
        assertThat(read(toml).files().identity().self()).isEqualTo(seat);

        files.keepJoined(joined);
        DirectoryFile.write(folder.resolve("directory"), overtaken);
        assertThat(read(toml).files().identity().self()).isEqualTo(seat);
    }

    @Test
    void aStoredCharterThatNoneCouldOvertakeIsLeftOut() throws IOException {
        DirectoryFile.write(folder.resolve("directory"), pending(GENESIS.terms(), Long.MAX_VALUE));

        assertThat(read(GOOD).files().directory().directory().amendment()).isEmpty();
    }

    private static Directory pending(Terms terms, long deadlineMillis) {
        var verifier = new Verifier(GENESIS, Ed25519.SCHEME);
        return Directory.of(verifier)
                .with(Amendment.unsigned(verifier.charters().draft(terms, deadlineMillis))
                        .signedBy(GENESIS, 0, signer(110))
                        .signedBy(GENESIS, 1, signer(111)));
    }

    private void assertRefused(String toml, String... complaints) {
        assertThatThrownBy(() -> read(toml)).isInstanceOf(SetupException.class).hasMessageContainingAll(complaints);
    }

    private NodeConfig read(String toml) throws IOException {
        return NodeConfig.read(Files.writeString(folder.resolve("node.toml"), toml));
    }

    private static Genesis genesis(String name) {
        var dollars = new AssetId(0, "USD");
        return new Genesis(
                        name,
                        0,
                        Timing.STANDARD,
                        List.of(
                                new Member(
                                        "Bank",
                                        MEMBERS.get(0).publicKey(),
                                        signer(110).publicKey()),
                                new Member(
                                        "Mill",
                                        MEMBERS.get(1).publicKey(),
                                        signer(111).publicKey())),
                        Stream.of(Layer.values()).map(NodeConfigTest::committee).toList(),
                        OpeningAccounts.of(
                                        List.of(new Operation.DefineAsset(
                                                dollars, new Goods.Currency("US dollar", 2), 0)),
                                        Stream.of(new OpeningAccounts.Opening(
                                                0,
                                                dollars,
                                                Keyring.of(signer(102).publicKey()),
                                                5)))
                                .pin())
                .asTrial(true);
    }

    private static Committee committee(Layer layer) {
        return new Committee(
                layer,
                IntStream.range(4 * layer.ordinal(), 4 * layer.ordinal() + 4)
                        .mapToObj(seat -> new Seat(seat % 2, signer(seat).publicKey(), "127.0.0.1", 7100 + seat))
                        .toList());
    }

    private static Signer signer(int number) {
        return Ed25519.SCHEME.signer(seed(number));
    }

    private static byte[] seed(int number) {
        byte[] seed = new byte[KeyFile.BYTES];
        Arrays.fill(seed, (byte) number);
        return seed;
    }
}
