package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.LayoutWriter;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.protocol.port.Network;
import granary.protocol.wire.Wire;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.runtime.Probe.Received;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

/** What a crowd, a flood or a peer that does not read can cost a node. */
class LinkLimitsTest extends LinksFixture {
    @Test
    void aCrowdOfSilentStrangersDoesNotKeepAMemberOut() throws IOException {
        net.start(STORE);
        var crowd = new ArrayList<Socket>();
        for (int i = 0; i < ConnectionAcceptor.MAX_HANDSHAKES + 20; i++) {
            crowd.add(net.socketTo(STORE));
        }
        assertThat(net.metric(STORE, "refused_connections")).isGreaterThan(20);
        for (Socket socket : crowd) {
            socket.close();
        }
    }

    @Test
    void aMemberCannotHoldUnlimitedConnections() {
        net.start(STORE);
        for (int i = 0; i <= PeerQuota.MAX_CONNECTIONS; i++) {
            net.client(net.genesis, Loopback.member(0), STORE);
        }
        await(() -> net.metric(STORE, "refused_clients") > 0);
        assertThat(net.metric(STORE, "links"))
                .as("with the other member's one")
                .isEqualTo(PeerQuota.MAX_CONNECTIONS + 1);
    }

    @Test
    void connectionsThatOutliveTheirClientsGiveWayToANewOneButTheOldestStaysWhileItSpeaks() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();
        Probe oldest = net.client(0, STORE);
        var abandoned = new ArrayList<SSLSocket>();
        for (int i = 1; i < PeerQuota.MAX_CONNECTIONS; i++) {
            abandoned.add(bareLink());
            oldest.send(STORE, new Progress(1));
        }
        await(() -> net.metric(STORE, "links") == PeerQuota.MAX_CONNECTIONS + 1);

        Probe late = net.client(net.genesis, Loopback.member(0), STORE);
        await(() -> {
            oldest.send(STORE, new Progress(1));
            late.send(STORE, new Progress(2));
            return store.received.removeIf(one -> one.message().equals(new Progress(2)));
        });

        assertThat(oldest.disconnected).isEmpty();
        for (SSLSocket socket : abandoned) {
            socket.close();
        }
    }

    @Test
    void aMalformedFrameIsBlamedAndAnOversizedOneEndsTheLink() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();
        try (SSLSocket socket = bareLink()) {
            var out = new DataOutputStream(socket.getOutputStream());
            out.write(frame(new byte[] {(byte) 0xff, 1, 2}));
            out.write(frame(Wire.encode(new Progress(1))));
            assertThat(store.nextReceived().message()).isEqualTo(new Progress(1));
            out.writeInt(Network.MAX_MESSAGE_BYTES + 1);
            assertThat(Probe.next(store.disconnected)).isEqualTo(store.nextConnected());
        }
        assertThat(net.metric(STORE, "blamed.malformed")).isEqualTo(1);
    }

    @Test
    void whatIsSentToAPeerThatDoesNotReadIsDropped() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();
        try (SSLSocket _ = bareLink()) {
            Peer deaf = store.nextConnected();
            Submit large = submit(1 << 20);
            for (int i = 0; i < 40; i++) {
                store.send(deaf, large);
            }
            assertThat(store.ask(() -> store.host.network().hasRoom(deaf))).isFalse();
            assertThat(net.metric(STORE, "dropped_messages")).isPositive();
        }
    }

    @Test
    void manyPeersThatEachStayWithinTheirQuotaCannotFillTheHeapTogether() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();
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
        assertThat(net.metric(STORE, "evicted_links")).isPositive();
        for (SSLSocket hoarder : hoarders) {
            hoarder.close();
        }
    }

    @Test
    void aQuietPeerIsHeardInTheMidstOfAFlood() throws Exception {
        int flood = 1000;
        Probe store = net.start(STORE).nextIncarnation();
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
            var burst = new LayoutWriter();
            IntStream.range(0, flood).forEach(_ -> burst.sized(Wire.encode(new Progress(1))));
            flooder.getOutputStream().write(burst.toArray());

            assertThat(heardBeforeQuiet.get()).isLessThan(flood);
            await(() -> floodHeard.get() == flood);
        }
    }

    /** Each message takes a whole turn, and the machine always has an event of its own due, as one that runs blocks has. */
    @Test
    void allMembersWithAllTheirConnectionsGetOneTurnBetweenTheMachinesOwnEvents() throws Exception {
        int connections = 24;
        int messagesEach = 10;
        Probe store = net.start(STORE).nextIncarnation();
        var heard = new AtomicInteger();
        var sinceEvent = new AtomicInteger();
        var most = new AtomicInteger();
        store.onReceive = _ -> {
            LockSupport.parkNanos(5_000_000);
            most.accumulateAndGet(sinceEvent.incrementAndGet(), Math::max);
            heard.incrementAndGet();
        };
        var flooders = new ArrayList<SSLSocket>();
        for (int i = 0; i < connections; i++) {
            flooders.add(bareLink(Loopback.member(i % 2)));
            store.nextConnected();
        }
        store.ask(() -> {
            store.host.clock().every(0, () -> sinceEvent.set(0));
            return store;
        });
        var burst = new LayoutWriter();
        IntStream.range(0, messagesEach).forEach(_ -> burst.sized(Wire.encode(new Progress(1))));
        for (SSLSocket flooder : flooders) {
            flooder.getOutputStream().write(burst.toArray());
        }
        await(() -> heard.get() == messagesEach * connections);
        for (SSLSocket flooder : flooders) {
            flooder.close();
        }

        assertThat(most.get()).isLessThanOrEqualTo(3);
    }

    private static byte[] frame(byte[] content) {
        return new LayoutWriter().sized(content).toArray();
    }
}
