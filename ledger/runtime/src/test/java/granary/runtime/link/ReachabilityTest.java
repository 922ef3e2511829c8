package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.NodeId;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** B2707. The first orderer dials all its peers, so its links work wherever it listens. */
class ReachabilityTest {
    private static final NodeId FIRST = NodeId.ordering(0);

    @Test
    void aNodeIsReadyOnlyOnceAnotherMemberHasReachedIt(@TempDir Path dir) throws IOException {
        try (var net = new Loopback(dir, genesis -> genesis, seat -> seat % 2);
                var http = HttpClient.newHttpClient()) {
            net.start(NodeId.ordering(1));
            net.start(NodeId.ordering(3));
            Loopback.Node first = net.startAt(FIRST, net.sparePort(0));
            first.host().serveOperator(new InetSocketAddress(InetAddress.getLoopbackAddress(), net.sparePort(1)));
            Probe machine = first.nextIncarnation();
            machine.nextConnected();
            machine.nextConnected();
            int publicPort = net.genesis.seat(FIRST).port();

            assertThat(ready(http, net).statusCode()).isEqualTo(503);
            assertThat(ready(http, net).body()).contains("have not reached it at 127.0.0.1:" + publicPort);

            try (var _ = new TcpProxy(publicPort, net.sparePort(0))) {
                await(() -> ready(http, net).statusCode() == 200);
            }
            assertThat(machine.disconnected)
                    .as("links that a call has replaced")
                    .isEmpty();
        }
    }

    private static HttpResponse<String> ready(HttpClient http, Loopback net) {
        var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + net.sparePort(1) + "/ready"));
        return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }
}
