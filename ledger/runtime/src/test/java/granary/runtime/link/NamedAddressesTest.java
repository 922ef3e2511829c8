package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Seat;
import granary.protocol.membership.Address;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.runtime.monitor.MetricsRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node's name may have several addresses, or none. The node listens at 127.0.0.1. */
class NamedAddressesTest extends LinksFixture {
    private static final InetAddress OTHER = InetAddress.ofLiteral("127.0.0.2");
    private static final InetAddress TRUE = InetAddress.ofLiteral("127.0.0.1");

    @Test
    void anAddressThatRefusesIsPassedOver() {
        net.start(STORE);

        assertThat(dial(List.of(OTHER, TRUE)).nextConnected()).isEqualTo(STORE);
    }

    @Test
    void anAddressWhereSomethingElseAnswersIsPassedOver() throws IOException {
        net.start(STORE);
        try (var other = new ServerSocket(net.genesis.seat(STORE).port(), 8, OTHER)) {
            Probe client = dial(List.of(OTHER, TRUE));
            other.accept().close();

            assertThat(client.nextConnected()).isEqualTo(STORE);
        }
    }

    /** Linux drops the packets for a listener whose backlog is full, as a firewall would. */
    @Test
    void anAddressThatIsSilentIsPassedOver() throws IOException {
        net.start(STORE);
        var silent = new InetSocketAddress(OTHER, net.genesis.seat(STORE).port());
        try (var _ = new ServerSocket(silent.getPort(), 1, OTHER);
                var one = new Socket();
                var another = new Socket()) {
            one.connect(silent);
            another.connect(silent);

            assertThat(dial(List.of(OTHER, TRUE)).nextConnected()).isEqualTo(STORE);
        }
    }

    @Test
    void aNameWithNoAddressIsReportedAndAskedForAgain() {
        Probe client = dial(List.of());

        await(() -> ((MetricsRegistry) client.host.monitor()).snapshot().getOrDefault("unresolved_names", 0L) > 1);
        assertThat(client.connected).isEmpty();
    }

    /** By itself the client dials only a node that does not run. */
    private Probe dial(List<InetAddress> addresses) {
        Probe client = net.client(net.genesis, Loopback.member(0), NodeId.execution(3));
        var links = (Links) client.host.network();
        Seat seat = net.genesis.seat(STORE);
        var target = new DialTarget(seat.key(), new Address(seat.host(), seat.port()), DialTarget.Persistence.EAGER);
        client.run(() -> new Dialer(links, target, _ -> addresses).dial());
        return client;
    }
}
