package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.testkit.Slow;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A faulty node passes the handshakes of those who call it on to an honest node. It needs no key for that. */
@Slow
class RelayedHandshakeTest extends LinksFixture {
    private static final NodeId ORDERER = NodeId.ordering(0);
    private static final int CLIENTS = 8;

    @Test
    void aFaultyNodeCannotUseUpAnHonestMembersConnectionsAtAnotherNode() throws Exception {
        net.start(STORE);
        NodeId faulty = NodeId.ordering(3);
        // Each of the member's clients dials the faulty node, as it dials every node, and does so again within a
        // second.
        try (var relay = new Relay(faulty, STORE)) {
            for (int client = 0; client < CLIENTS; client++) {
                net.client(net.genesis, Loopback.member(0), faulty);
            }
            await(() -> relay.calls.get() > PeerQuota.MAX_CONNECTIONS / 2);
            await(() -> relay.calls.get() > PeerQuota.MAX_CONNECTIONS + 8);

            assertThat(net.metric(STORE, "refused_clients"))
                    .as("connections of the member that were refused, because it seems to have too many")
                    .isZero();
            assertThat(net.metric(STORE, "links"))
                    .as("links, of which only the one that asks is real")
                    .isLessThan(PeerQuota.MAX_CONNECTIONS);
        }
    }

    @Test
    void aFaultyNodeCannotBreakTheLinkBetweenTwoHonestNodes() throws Exception {
        Probe orderer = net.start(ORDERER).nextIncarnation();
        net.start(STORE);
        assertThat(orderer.nextConnected()).isEqualTo(STORE);

        try (var relay = new Relay(NodeId.execution(3), STORE)) {
            await(() -> relay.calls.get() >= 8);

            assertThat(orderer.disconnected.poll(1, TimeUnit.SECONDS))
                    .as("the honest peer whose link ended")
                    .isNull();
        }
    }

    /** Listens at the faulty node's own address, and never tells the victim that a caller has hung up. */
    private final class Relay implements AutoCloseable {
        /** An encrypted alert, such as close_notify, is two bytes, a type and a tag. */
        private static final int ALERT_BYTES = 19;

        final AtomicInteger calls = new AtomicInteger();
        private final Queue<Socket> onward = new ConcurrentLinkedQueue<>();
        private final ServerSocket port;

        Relay(NodeId faulty, NodeId victim) throws IOException {
            port = new ServerSocket(net.genesis.seat(faulty).port(), 50, InetAddress.getLoopbackAddress());
            untilClosed(() -> {
                while (true) {
                    Socket caller = port.accept();
                    Socket toVictim = net.socketTo(victim);
                    toVictim.setSoTimeout(0);
                    onward.add(toVictim);
                    untilClosed(() -> toVictim.getInputStream().transferTo(caller.getOutputStream()));
                    untilClosed(() -> passOn(caller, toVictim));
                }
            });
        }

        private void passOn(Socket caller, Socket toVictim) throws IOException {
            try (caller) {
                var in = new DataInputStream(caller.getInputStream());
                byte[] header = new byte[5];
                while (true) {
                    in.readFully(header);
                    byte[] body = in.readNBytes((header[3] & 0xff) << 8 | (header[4] & 0xff));
                    if (body.length != ALERT_BYTES) {
                        toVictim.getOutputStream().write(header);
                        toVictim.getOutputStream().write(body);
                    }
                }
            } finally {
                calls.incrementAndGet();
            }
        }

        @Override
        public void close() throws IOException {
            port.close();
            for (Socket socket : onward) {
                socket.close();
            }
        }
    }

    private interface Step {
        void take() throws IOException;
    }

    private static void untilClosed(Step step) {
        Thread.startVirtualThread(() -> {
            try {
                step.take();
            } catch (IOException _) {
                // One end has hung up.
            }
        });
    }
}
