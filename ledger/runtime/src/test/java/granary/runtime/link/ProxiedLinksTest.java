package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.testkit.Slow;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** B2706. A proxy's kernel answers TCP's keepalive for a peer that has gone. */
@Slow
class ProxiedLinksTest extends LinksFixture {
    @Test
    void aLinkThatDiesBehindAProxyIsReplacedButOneThatCarriesDataOneWayStays() throws IOException {
        NodeId other = NodeId.storage(1);
        Probe store = net.startAt(STORE, net.sparePort(0)).nextIncarnation();
        net.start(other);
        Probe direct = net.client(0, other);
        try (var proxy = new TcpProxy(net.genesis.seat(STORE).port(), net.sparePort(0))) {
            Probe proxied = net.client(0, STORE);
            direct.send(other, new Progress(1));
            proxied.send(STORE, new Progress(1));
            assertThat(store.nextReceived().message()).isEqualTo(new Progress(1));

            proxy.loseUplink();

            await(() -> {
                direct.send(other, new Progress(2));
                proxied.send(STORE, new Progress(2));
                return !store.received.isEmpty();
            });
            assertThat(direct.disconnected).isEmpty();
        }
    }

    @Test
    void connectionsThatAProxyKeepsAfterTheirClientsHaveGoneGiveWay() throws IOException {
        Probe store = net.startAt(STORE, net.sparePort(0)).nextIncarnation();
        try (var proxy = new TcpProxy(net.genesis.seat(STORE).port(), net.sparePort(0))) {
            for (int i = 0; i < PeerQuota.MAX_CONNECTIONS; i++) {
                net.client(0, STORE);
                store.nextConnected();
            }
            proxy.loseUplink();

            Probe late = net.client(net.genesis, Loopback.member(0), STORE);

            await(() -> {
                late.send(STORE, new Progress(2));
                return !store.received.isEmpty();
            });
        }
    }
}
