package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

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
import granary.protocol.message.Message;
import granary.protocol.message.OperatorMessage.Roots;
import granary.protocol.port.Network;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.runtime.Probe.Received;
import granary.runtime.monitor.MetricsRegistry;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

/** Who gets a link, and what it carries. */
class LinksTest extends LinksFixture {
    private static final NodeId ORDERER = NodeId.ordering(0);

    @Test
    void nodesLinkAndLinkAgainAfterARestart() {
        Probe orderer = net.start(ORDERER).nextIncarnation();
        Loopback.Node store = net.start(STORE);
        assertThat(orderer.nextConnected()).isEqualTo(STORE);
        assertThat(deliver(orderer, STORE, new Progress(1), store.nextIncarnation()))
                .isEqualTo(new Received(ORDERER, new Progress(1)));

        store.host().close();
        assertThat(Probe.next(orderer.disconnected)).isEqualTo(STORE);
        Probe restarted = net.start(STORE).nextIncarnation();
        assertThat(restarted.nextConnected()).isEqualTo(ORDERER);

        assertThat(deliver(restarted, ORDERER, new Progress(2), orderer))
                .isEqualTo(new Received(STORE, new Progress(2)));
    }

    /** If both ends dial at once, one link gives way and loses what it carried. A machine sends again when it hears of the other. */
    private static Received deliver(Probe sender, NodeId to, Message message, Probe receiver) {
        do {
            sender.send(to, message);
            Loopback.await(() -> !receiver.received.isEmpty() || !sender.connected.isEmpty());
        } while (receiver.received.isEmpty() && to.equals(sender.nextConnected()));
        return receiver.nextReceived();
    }

    @Test
    void aNodeHearsItself() {
        Probe store = net.start(STORE).nextIncarnation();
        store.send(STORE, new Progress(1));
        assertThat(store.nextReceived()).isEqualTo(new Received(STORE, new Progress(1)));
    }

    @Test
    void eachConnectionOfAMemberIsAPeerOfItsOwn() {
        Probe store = net.start(STORE).nextIncarnation();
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
        Probe store = net.start(STORE).nextIncarnation();
        Probe client = net.client(0, STORE);
        List<Submit> sent = IntStream.of(1, 16_380, 70_000, 5, Network.MAX_MESSAGE_BYTES - 100)
                .mapToObj(LinksFixture::submit)
                .toList();

        client.run(() -> sent.forEach(message -> client.host.network().send(STORE, message)));

        sent.forEach(message -> assertThat(store.nextReceived().message()).isEqualTo(message));
    }

    @Test
    void anOrdererNeverSeesTransactions() {
        Probe orderer = net.start(ORDERER).nextIncarnation();
        Probe client = net.client(0, ORDERER);

        client.send(ORDERER, submit(500));
        client.send(ORDERER, new Progress(1));

        assertThat(orderer.nextReceived().message()).isEqualTo(new Progress(1));
        assertThat(net.metric(ORDERER, "blamed.unexpected-message")).isEqualTo(1);
    }

    @Test
    void aMembersFrameOfAKindThatOnlyNodesSendIsDropped() {
        Probe store = net.start(STORE).nextIncarnation();
        Probe client = net.client(0, STORE);

        client.send(STORE, new Roots(1, List.of()));
        client.send(STORE, new Progress(1));

        assertThat(store.nextReceived().message()).isEqualTo(new Progress(1));
        assertThat(net.metric(STORE, "blamed.unexpected-message")).isEqualTo(1);
    }

    @Test
    void aStrangerIsRefused() {
        Probe store = net.start(STORE).nextIncarnation();
        net.client(net.genesis, Loopback.key("stranger"), STORE);
        assertRefused(store);
    }

    @Test
    void aMemberWithAnotherGenesisIsRefused() {
        Probe store = net.start(STORE).nextIncarnation();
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
        Probe store = net.start(STORE).nextIncarnation();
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
        Probe store = net.start(STORE).nextIncarnation();
        var replay = new LinkKey(
                linkKeyOf(Loopback.key("thief")).secret(),
                linkKeyOf(Loopback.member(0)).certificate());

        assertThatIOException().isThrownBy(() -> {
            try (SSLSocket socket = bareTls(replay)) {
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

        await(() -> ((MetricsRegistry) client.host.monitor()).snapshot().containsKey("failed_dials"));
        assertThat(client.connected).isEmpty();
    }

    @Test
    void garbageOnThePortIsDropped() throws IOException {
        Probe store = net.start(STORE).nextIncarnation();
        try (Socket socket = net.socketTo(STORE)) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            socket.getInputStream().readAllBytes();
        }
        assertRefused(store);
    }

    /** Only the member that asks for the figures has got in. */
    private void assertRefused(Probe node) {
        await(() -> net.metric(STORE, "refused_connections") > 0);
        assertThat(node.connected).singleElement().hasToString("member:1");
    }
}
