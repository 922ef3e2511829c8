package granary.runtime;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import granary.protocol.chain.Block;
import granary.protocol.chain.Decision;
import granary.protocol.chain.Reservations;
import granary.protocol.chain.Vote;
import granary.protocol.chain.VoteCertificate;
import granary.protocol.charter.Amendment;
import granary.protocol.charter.Charter;
import granary.protocol.charter.SignedAddress;
import granary.protocol.crypto.CommitteeSignatures;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Role;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Terms;
import granary.protocol.membership.Address;
import granary.protocol.membership.Directory;
import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage;
import granary.protocol.port.NodeIdentity;
import granary.runtime.disk.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real links, hosts and files through a change of epoch. The nodes have no layers, and the test plays the orderers. */
@Timeout(180)
class EpochLinksTest {
    private static final NodeId SEAT = NodeId.storage(1);
    private static final NodeId STAYER = NodeId.storage(0);
    private static final Signer NEW_KEY = Loopback.key("newcomer");
    private static final Message FETCH = new StorageMessage.PieceRequest(Hash.ZERO, 0);
    private static final Message ANSWER = new StorageMessage.Pieces(Hash.ZERO, List.of());

    private final Map<NodeId, Loopback.Node> hosts = new TreeMap<>();
    private final Map<NodeId, Probe> probes = new TreeMap<>();
    private UnaryOperator<Terms> members = UnaryOperator.identity();
    private Path dir;
    private Loopback net;

    @BeforeEach
    void create(@TempDir Path folder) {
        dir = folder;
        net = new Loopback(dir);
    }

    @AfterEach
    void close() {
        net.close();
    }

    @Test
    void aSeatChangesHandsOverTheLinksThatWereUp() {
        Probe client =
                net.client(DirectorySource.of(net.genesis).keptIn(dir.resolve("client")), Loopback.member(0), SEAT);
        Probe newcomer = replace().nextIncarnation();
        Probe stayer = probes.get(STAYER);
        Probe leaver = probes.get(SEAT);
        Stream.of(client, newcomer).forEach(probe -> awaitEpoch(probe, 1));

        leaver.send(STAYER, FETCH);
        leaver.send(STAYER, ANSWER);
        assertThat(stayer.nextReceived()).isEqualTo(new Probe.Received(Guest.leaver(SEAT), ANSWER));
        await(() -> newcomer.ask(() -> newcomer.host.network().isConnected(STAYER)));
        newcomer.send(STAYER, ANSWER);
        assertThat(stayer.nextReceived()).isEqualTo(new Probe.Received(SEAT, ANSWER));
        assertThat(stayer.disconnected)
                .filteredOn(peer -> !(peer instanceof ClientId))
                .isSubsetOf(SEAT, Guest.newcomer(SEAT));
        for (String file : List.of("client", STAYER.toString())) {
            assertThat(stored(file).directory().epoch().keyOf(SEAT)).isEqualTo(NEW_KEY.publicKey());
        }
        assertThat(net.status(STAYER).membership().epoch()).isOne();
        await(() -> net.operator()
                        .status(Guest.leaver(SEAT), Loopback.TIMEOUT)
                        .join()
                        .membership()
                        .role()
                == Role.RETIRED);
    }

    @Test
    void aClientKeyIsNeverHeardOnceACharterHasReplacedIt() {
        Signer next = Loopback.key("next");
        members = terms -> terms.withMember(0, terms.members().getFirst().withClientKey(next.publicKey()));
        Probe thief = net.client(net.genesis, Loopback.member(0), STAYER);
        startFounders();
        Probe stayer = probes.get(STAYER);
        var heardIn = new ConcurrentSkipListSet<Long>();
        stayer.onReceive = _ -> heardIn.add(stayer.host.membership().epoch().number());
        thief.run(() -> keepSending(thief));
        await(() -> !heardIn.isEmpty());

        var _ = enactReplacement();

        // It may also have dialled an orderer, while the stayer was not yet up.
        await(() -> thief.disconnected.contains(STAYER));
        Probe owner = net.client(net.genesis, next, STAYER);
        awaitEpoch(owner, 1);
        assertThat(heardIn).containsExactly(0L);
        owner.send(STAYER, FETCH);
        await(() -> heardIn.contains(1L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClientWithGenesisReachesThePresentThroughOneAddressAfterEveryFounderHasGone(boolean inGenesis) {
        Loopback.Node newcomer = replace();
        awaitEpoch(newcomer.nextIncarnation(), 1);
        hosts.values().forEach(node -> node.host().close());
        DirectorySource known = DirectorySource.of(net.genesis);
        if (inGenesis) {
            newcomer.host().close();
            startNewcomer(
                    stored("newcomer")
                            .directory()
                            .with(address(NEW_KEY, 2, net.genesis.seat(SEAT).port())),
                    dir.resolve("new"));
        } else {
            known = known.withContacts(List.of(new Address("127.0.0.1", net.sparePort(0))));
        }

        Probe client = net.client(known, Loopback.member(0), SEAT);

        assertThat(client.nextConnected()).isEqualTo(SEAT);
        assertThat(client.ask(client.host.membership()::epoch).keyOf(SEAT)).isEqualTo(NEW_KEY.publicKey());
    }

    @Test
    void aNodeThatOnlyOthersDialIsFoundAgainAfterItMoves() {
        NodeId last = Collections.max(net.genesis.nodes());
        Probe stayer = net.start(STAYER).nextIncarnation();
        Directory moved =
                DirectorySource.of(net.genesis).directory().with(address(Loopback.key(last), 1, net.sparePort(1)));

        net.start(net.identity(last), DirectorySource.of(moved), net.dataDir(last), DataFolder::open);

        assertThat(stayer.nextConnected()).isEqualTo(last);
        assertThat(net.status(last).membership().key())
                .isEqualTo(Loopback.key(last).publicKey());
    }

    @Test
    void aClientLearnsFromAnOrdererWhereItsNodeHasMoved() {
        NodeId orderer = NodeId.ordering(0);
        DirectorySource moved = startMoved();
        net.start(net.identity(orderer), moved, net.dataDir(orderer), DataFolder::open);

        Probe client = net.client(net.genesis, Loopback.member(0), SEAT);

        await(() -> client.connected.contains(SEAT));
    }

    @Test
    void aClientLearnsOfAMoveFromAnotherInItsProcess() {
        Probe client = net.client(net.genesis, Loopback.member(0), SEAT);

        var _ = net.client(startMoved(), Loopback.member(0), STAYER);

        assertThat(client.nextConnected()).isEqualTo(SEAT);
    }

    @Test
    void aNewcomerRefusesItsLeaversData() {
        NodeHost.createData(net.genesis, SEAT, net.dataDir(SEAT));

        assertThatThrownBy(() -> startNewcomer(withAmendment(), net.dataDir(SEAT)))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("another key of storage:1");
    }

    @Test
    void aNewcomerIsAStrangerUntilItsAmendmentIsSubmitted() {
        Probe stayer = net.start(STAYER).nextIncarnation();
        Directory given = withAmendment();
        startNewcomer(given, dir.resolve("new"));
        await(() -> net.metric(STAYER, "refused_connections") > 0);
        assertThat(stayer.connected).doesNotContain(Guest.newcomer(SEAT));

        submit(given);

        await(() -> stayer.connected.contains(Guest.newcomer(SEAT)));
    }

    @Test
    void aNodeThatCannotSyncItsDirectoryHaltsUntilItCan() throws IOException {
        Path blocked = Files.createFile(dir.resolve("blocked"));
        var source = new DirectorySource(
                DirectorySource.of(net.genesis).directory(), Optional.of(blocked.resolve("directory")), List.of());
        Loopback.Node node = net.start(net.identity(STAYER), source, net.dataDir(STAYER), DataFolder::open);
        node.nextIncarnation();
        Directory given = withAmendment();
        net.start(net.identity(SEAT), DirectorySource.of(given), net.dataDir(SEAT), DataFolder::open);
        await(() -> net.status(STAYER).status().detail().contains("cannot write"));

        Files.delete(blocked);

        // A node that halted before its first report has no membership to tell, until it runs again.
        await(() -> Optional.ofNullable(net.status(STAYER).membership())
                .filter(told -> !told.amendments().isEmpty())
                .isPresent());
    }

    @Test
    void aFileWithAForgedAddressIsRefused() throws IOException {
        Path file = dir.resolve("forged");
        byte[] bytes = withAmendment().encode();
        bytes[bytes.length - Signature.BYTES - 1]++;
        Files.write(file, bytes);

        assertThatThrownBy(() -> stored("forged"))
                .isInstanceOf(SetupException.class)
                .hasMessageContaining("an address is not signed by its node");
    }

    private static void keepSending(Probe client) {
        IntStream.range(0, 8).forEach(_ -> client.host.network().send(STAYER, FETCH));
        client.host.clock().after(1, () -> keepSending(client));
    }

    private DirectorySource startMoved() {
        var moved = DirectorySource.of(
                DirectorySource.of(net.genesis).directory().with(address(Loopback.key(SEAT), 1, net.sparePort(1))));
        net.start(net.identity(SEAT), moved, net.dataDir(SEAT), DataFolder::open);
        return moved;
    }

    private Loopback.Node replace() {
        startFounders();
        return enactReplacement();
    }

    private void startFounders() {
        for (NodeId node : net.genesis.nodes()) {
            hosts.put(
                    node, net.start(net.identity(node), stored(node.toString()), net.dataDir(node), DataFolder::open));
            probes.put(node, hosts.get(node).nextIncarnation());
        }
    }

    private Loopback.Node enactReplacement() {
        Directory given = withAmendment();
        submit(given);
        Loopback.Node newcomer = startNewcomer(given, dir.resolve("new"));
        Probe stayer = probes.get(STAYER);
        await(() -> stayer.ask(() -> stayer.host
                        .membership()
                        .enactable(System.currentTimeMillis())
                        .isPresent())
                && net.status(STAYER).membership().awaited().isEmpty());
        stayer.disconnected.clear();

        Block opening = Block.openingAfter(
                given.verifier().opening(),
                System.currentTimeMillis(),
                given.amendment().orElseThrow(),
                Reservations.FULL);
        Vote vote = Vote.toFinalize(1, opening.header().digest());
        var signatures = new TreeMap<Integer, Signature>();
        net.genesis
                .ordering()
                .nodes()
                .forEach(node -> signatures.put(node.index(), net.identity(node).sign(vote)));
        var finalization = new VoteCertificate(vote, CommitteeSignatures.of(signatures));
        net.genesis.execution().nodes().stream()
                .map(probes::get)
                .forEach(executor -> executor.run(
                        () -> executor.host.membership().echo(opening, new Decision.Ordered(finalization))));
        probes.values().forEach(probe -> awaitEpoch(probe, 1));
        return newcomer;
    }

    private Directory withAmendment() {
        Directory founding = DirectorySource.of(net.genesis).directory();
        Charter charter = founding.verifier()
                .charters()
                .draft(
                        members.apply(net.genesis.terms()).withSeat(SEAT, new Seat(0, NEW_KEY.publicKey())),
                        System.currentTimeMillis() + 86_400_000);
        return founding.with(Amendment.unsigned(charter)
                        .signedBy(net.genesis, 0, Loopback.member(0))
                        .signedBy(net.genesis, 1, Loopback.member(1)))
                .with(address(NEW_KEY, 1, net.sparePort(0)));
    }

    private void submit(Directory given) {
        assertThat(net.operator()
                        .submit(
                                STAYER,
                                given.amendment().orElseThrow(),
                                given.contents().addresses(),
                                Loopback.TIMEOUT)
                        .join())
                .isEmpty();
    }

    private Loopback.Node startNewcomer(Directory given, Path dataDir) {
        return net.start(
                new NodeIdentity(SEAT, NEW_KEY, given.verifier()),
                DirectorySource.of(given).keptIn(dir.resolve("newcomer")),
                dataDir,
                DataFolder::open);
    }

    private DirectorySource stored(String name) {
        return DirectorySource.of(net.genesis).keptIn(dir.resolve(name));
    }

    private SignedAddress address(Signer key, long serial, int port) {
        return SignedAddress.sign(net.genesis, key, serial, "127.0.0.1", port);
    }

    private static void awaitEpoch(Probe probe, long number) {
        await(() -> probe.ask(probe.host.membership()::epoch).number() == number);
    }
}
