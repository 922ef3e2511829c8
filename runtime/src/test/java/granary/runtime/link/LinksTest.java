package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import granary.protocol.codec.Bytes;
import granary.protocol.codec.Writer;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signature;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Seat;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.port.Network;
import granary.protocol.wire.Wire;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.runtime.Probe.Received;
import granary.runtime.monitor.Figures;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class LinksTest {
    private static final NodeId ORDERER = NodeId.ordering(0);
    private static final NodeId STORE = NodeId.storage(0);

    private Loopback net;

    @BeforeEach
    void create(@TempDir Path dir) {
        net = new Loopback(dir);
    }

    @AfterEach
    void close() {
        net.close();
    }

    @Test
    void nodesLinkAndLinkAgainAfterARestart() {
        Probe orderer = net.start(ORDERER).nextLife();
        Loopback.Node store = net.start(STORE);
        assertThat(orderer.nextConnected()).isEqualTo(STORE);
        orderer.send(STORE, new Progress(1));
        assertThat(store.nextLife().nextReceived()).isEqualTo(new Received(ORDERER, new Progress(1)));

        store.host().close();
        assertThat(Probe.next(orderer.disconnected)).isEqualTo(STORE);
        Probe restarted = net.start(STORE).nextLife();
        assertThat(restarted.nextConnected()).isEqualTo(ORDERER);
        restarted.send(ORDERER, new Progress(2));

        assertThat(orderer.nextReceived()).isEqualTo(new Received(STORE, new Progress(2)));
    }

    @Test
    void aNodeHearsItself() {
        Probe store = net.start(STORE).nextLife();
        store.send(STORE, new Progress(1));
        assertThat(store.nextReceived()).isEqualTo(new Received(STORE, new Progress(1)));
    }

    @Test
    void eachConnectionOfAMemberIsAPeerOfItsOwn() {
        Probe store = net.start(STORE).nextLife();
        Probe first = net.client(1, STORE);
        Peer firstId = store.nextConnected();
        Probe second = net.client(1, STORE);
        Peer secondId = store.nextConnected();

        store.send(firstId, new Progress(1));
        store.send(secondId, new Progress(2));

        assertThat(((ClientId) firstId).member()).isEqualTo(1);
        assertThat(first.nextReceived().message()).isEqualTo(new Progress(1));
        assertThat(second.nextReceived().message()).isEqualTo(new Progress(2));
    }

    @Test
    void messagesOfEverySizeArriveWholeAndInOrder() {
        Probe store = net.start(STORE).nextLife();
        Probe client = net.client(0, STORE);
        List<Submit> sent = IntStream.of(1, 16_380, 70_000, 5, Network.MAX_MESSAGE_BYTES - 100)
                .mapToObj(LinksTest::submit)
                .toList();

        client.run(() -> sent.forEach(message -> client.host.network().send(STORE, message)));

        sent.forEach(message -> assertThat(store.nextReceived().message()).isEqualTo(message));
    }

    @Test
    void anOrdererNeverSeesTransactions() {
        Probe orderer = net.start(ORDERER).nextLife();
        Probe client = net.client(0, ORDERER);

        client.send(ORDERER, submit(500));
        client.send(ORDERER, new Progress(1));

        assertThat(orderer.nextReceived().message()).isEqualTo(new Progress(1));
        assertThat(net.figure(ORDERER, "blamed.unexpected-message")).isEqualTo(1);
    }

    @Test
    void aStrangerIsRefused() {
        Probe store = net.start(STORE).nextLife();
        net.client(net.genesis, Loopback.key("stranger"), STORE);
        assertRefused(store);
    }

    @Test
    void aMemberWithAnotherGenesisIsRefused() {
        Probe store = net.start(STORE).nextLife();
        Genesis ours = net.genesis;
        var committees = List.of(ours.ordering(), ours.storage(), ours.execution());
        net.client(
                new Genesis("other", 0, ours.timing(), ours.members(), committees, ours.accounts()),
                Loopback.member(0),
                STORE);
        assertRefused(store);
    }

    @Test
    void showingAMembersCertificateWithoutItsKeyIsRefused() {
        Probe store = net.start(STORE).nextLife();
        net.client(
                net.genesis,
                new Signer() {
                    @Override
                    public PublicKey publicKey() {
                        return Loopback.member(0).publicKey();
                    }

                    @Override
                    public Signature sign(byte[] message) {
                        return Loopback.key("thief").sign(message);
                    }
                },
                STORE);
        assertRefused(store);
    }

    @Test
    void replayingTheCertificateThatAMemberShowedIsRefused() throws Exception {
        Probe store = net.start(STORE).nextLife();
        var replay = new LinkKey(
                LinkKey.vouchedForBy(Loopback.key("thief")).secret(),
                LinkKey.vouchedForBy(Loopback.member(0)).certificate());

        assertThatIOException().isThrownBy(() -> {
            try (SSLSocket socket = bareLink(replay)) {
                var _ = new DataInputStream(socket.getInputStream()).readByte();
            }
        });
        assertRefused(store);
    }

    @Test
    void aNodeAtAnothersAddressIsNotTakenForIt() {
        net.start(STORE);
        Genesis ours = net.genesis;
        var seats = new ArrayList<>(ours.storage().seats());
        seats.set(1, new Seat(0, seats.get(1).key(), "localhost", seats.get(0).port()));
        var committees = List.of(ours.ordering(), new Committee(Layer.STORAGE, seats), ours.execution());
        var misled = new Genesis(ours.name(), 0, ours.timing(), ours.members(), committees, ours.accounts());

        Probe client = net.client(misled, Loopback.member(0), NodeId.storage(1));

        await(() -> ((Figures) client.host.monitor()).snapshot().containsKey("failed_dials"));
        assertThat(client.connected).isEmpty();
    }

    @Test
    void garbageOnThePortIsDropped() throws IOException {
        Probe store = net.start(STORE).nextLife();
        try (Socket socket = net.socketTo(STORE)) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            socket.getInputStream().readAllBytes();
        }
        assertRefused(store);
    }

    @Test
    void aCrowdOfSilentStrangersDoesNotKeepAMemberOut() throws IOException {
        net.start(STORE);
        var crowd = new ArrayList<Socket>();
        for (int i = 0; i < Doorway.MAX_HANDSHAKES + 20; i++) {
            crowd.add(net.socketTo(STORE));
        }
        assertThat(net.figure(STORE, "refused_connections")).isGreaterThan(20);
        for (Socket socket : crowd) {
            socket.close();
        }
    }

    @Test
    void aMemberCannotHoldUnlimitedConnections() {
        net.start(STORE);
        for (int i = 0; i <= Allowance.MAX_CONNECTIONS; i++) {
            net.client(net.genesis, Loopback.member(0), STORE);
        }
        await(() -> net.figure(STORE, "refused_clients") > 0);
        assertThat(net.figure(STORE, "links"))
                .as("with the other member's one")
                .isEqualTo(Allowance.MAX_CONNECTIONS + 1);
    }

    @Test
    void aMalformedFrameIsBlamedAndAnOversizedOneEndsTheLink() throws Exception {
        Probe store = net.start(STORE).nextLife();
        try (SSLSocket socket = bareLink()) {
            var out = new DataOutputStream(socket.getOutputStream());
            out.write(frame(new byte[] {(byte) 0xff, 1, 2}));
            out.write(frame(Wire.encode(new Progress(1))));
            assertThat(store.nextReceived().message()).isEqualTo(new Progress(1));
            out.writeInt(Network.MAX_MESSAGE_BYTES + 1);
            assertThat(Probe.next(store.disconnected)).isEqualTo(store.nextConnected());
        }
        assertThat(net.figure(STORE, "blamed.malformed")).isEqualTo(1);
    }

    @Test
    void whatIsSentToAPeerThatDoesNotReadIsDropped() throws Exception {
        Probe store = net.start(STORE).nextLife();
        try (SSLSocket _ = bareLink()) {
            Peer deaf = store.nextConnected();
            Submit large = submit(1 << 20);
            for (int i = 0; i < 40; i++) {
                store.send(deaf, large);
            }
            assertThat(store.ask(() -> store.host.network().hasRoom(deaf))).isFalse();
            assertThat(net.figure(STORE, "dropped_messages")).isPositive();
        }
    }

    @Test
    void manyPeersThatEachStayWithinTheirAllowanceCannotFillTheHeapTogether() throws Exception {
        Probe store = net.start(STORE).nextLife();
        Probe honest = net.client(1, STORE);
        Peer honestId = store.nextConnected();
        Submit large = submit(Network.MAX_MESSAGE_BYTES - 100);
        var hoarders = new ArrayList<SSLSocket>();

        for (NodeId node : net.genesis.nodes()) {
            if (!node.equals(STORE)) {
                hoarders.add(bareLink(Loopback.key(node)));
                assertThat(store.nextConnected()).isEqualTo(node);
                var out = new DataOutputStream(hoarders.getLast().getOutputStream());
                out.writeInt(Network.MAX_MESSAGE_BYTES);
                out.write(new byte[Network.MAX_MESSAGE_BYTES - 1]);
            }
        }
        await(() -> {
            net.genesis.nodes().stream().filter(node -> !node.equals(STORE)).forEach(deaf -> store.send(deaf, large));
            return store.ask(() -> !store.disconnected.isEmpty());
        });

        honest.send(STORE, new Progress(1));
        assertThat(store.nextReceived()).isEqualTo(new Received(honestId, new Progress(1)));
        assertThat(net.figure(STORE, "evicted_links")).isPositive();
        for (SSLSocket hoarder : hoarders) {
            hoarder.close();
        }
    }

    @Test
    void aQuietPeerIsHeardInTheMidstOfAFlood() throws Exception {
        int flood = 1000;
        Probe store = net.start(STORE).nextLife();
        Probe quiet = net.client(1, STORE);
        var floodHeard = new AtomicInteger();
        var heardBeforeQuiet = new CompletableFuture<Integer>();
        store.onReceive = received -> {
            if (((ClientId) received.sender()).member() == 1) {
                heardBeforeQuiet.complete(floodHeard.get());
            } else if (floodHeard.incrementAndGet() == 1) {
                quiet.send(STORE, new Progress(2));
            } else if (!heardBeforeQuiet.isDone()) {
                // Stands for work that is costly, such as checking a certificate.
                LockSupport.parkNanos(20_000_000);
            }
        };
        try (SSLSocket flooder = bareLink()) {
            var burst = new Writer();
            IntStream.range(0, flood).forEach(_ -> burst.sized(Wire.encode(new Progress(1))));
            flooder.getOutputStream().write(burst.toArray());

            assertThat(heardBeforeQuiet.get()).isLessThan(flood);
            await(() -> floodHeard.get() == flood);
        }
    }

    /** Only the member that asks for the figures has got in. */
    private void assertRefused(Probe node) {
        await(() -> net.figure(STORE, "refused_connections") > 0);
        assertThat(node.connected).singleElement().hasToString("member:1");
    }

    /** The first member's link, with nothing behind it to keep the rules. */
    private SSLSocket bareLink() throws Exception {
        return bareLink(Loopback.member(0));
    }

    private SSLSocket bareLink(Signer key) throws Exception {
        return bareLink(LinkKey.vouchedForBy(key));
    }

    private SSLSocket bareLink(LinkKey key) throws Exception {
        var built = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .keyManager(key.secret(), key.certificate())
                .trustManager(new PinnedKeys(net.genesis))
                .build();
        SSLContext context = ((JdkSslContext) built).context();
        var socket = (SSLSocket) context.getSocketFactory().createSocket(net.socketTo(STORE), null, 0, true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {"granary/1/" + net.genesis.network()});
        socket.setSSLParameters(parameters);
        socket.startHandshake();
        return socket;
    }

    private static byte[] frame(byte[] content) {
        return new Writer().sized(content).toArray();
    }

    private static Submit submit(int bytes) {
        byte[] content = new byte[bytes];
        new Random(bytes).nextBytes(content);
        return new Submit(bytes, List.of(Bytes.wrap(content)));
    }
}
