package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.port.Network;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.runtime.monitor.Release;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;

/** A peer of 0.2.0 has true keys, and names another link. */
class OtherReleaseTest extends LinksFixture {
    @Test
    void itsClientIsShutOutAndNotTakenForAStranger() throws Exception {
        Probe store = net.start(STORE).nextIncarnation();

        try (var _ = bareTls(linkKeyOf(Loopback.member(0)), "granary/2.1/" + net.genesis.network())) {
            await(() -> net.metric(STORE, "other_releases") == 1);
        }

        assertThat(net.metric(STORE, "refused_connections")).isZero();
        assertThat(store.connected).singleElement().hasToString("member:1");
    }

    @Test
    void aClientNamesItsNodeUntilThatIsUpgraded() throws Exception {
        Probe client;
        try (ServerSocket oldNode = listenAsAnOldNode()) {
            client = net.client(net.genesis, Loopback.member(0), STORE);
            Thread.startVirtualThread(() -> shakeHandsUntilClosed(oldNode));
            await(() -> releasesSeenBy(client).contains(STORE));

            assertThat(releasesSeenBy(client).explanation().orElseThrow())
                    .contains("storage:0 runs another release", Release.VERSION)
                    .doesNotContain("firewall");
            assertThat(client.connected).isEmpty();
        }

        net.start(STORE);
        client.nextConnected();
        assertThat(releasesSeenBy(client).explanation()).isEmpty();
        assertThat(net.status(STORE).version()).matches("\\d+\\.\\d+\\.\\d+(-SNAPSHOT)?");
    }

    private static OtherReleases releasesSeenBy(Probe client) {
        Network network = client.host.network();
        return ((Links) network).otherReleases();
    }

    /** Like a node of 0.2.0, it finishes the handshake with a peer that offers no name it knows, and agrees on none. */
    private ServerSocket listenAsAnOldNode() throws Exception {
        LinkKey key = linkKeyOf(Loopback.key(STORE));
        var context = (JdkSslContext) SslContextBuilder.forServer(key.secret(), key.certificate())
                .sslProvider(SslProvider.JDK)
                .clientAuth(ClientAuth.NONE)
                .build();
        return context.context()
                .getServerSocketFactory()
                .createServerSocket(net.genesis.seat(STORE).port(), 8, InetAddress.getLoopbackAddress());
    }

    private static void shakeHandsUntilClosed(ServerSocket server) {
        while (!server.isClosed()) {
            try (var socket = (SSLSocket) server.accept()) {
                socket.getInputStream().readAllBytes();
            } catch (IOException _) {
                // The client resets the connection, or the test has ended.
            }
        }
    }
}
