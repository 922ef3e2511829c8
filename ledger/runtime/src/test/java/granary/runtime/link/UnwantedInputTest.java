package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.genesis.Peer;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.runtime.Probe;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** How fast a client reads from a node whose messages it has no use for. */
class UnwantedInputTest extends LinksFixture {
    private static final int FRAME_BYTES = 1 << 20;

    @Test
    void unwantedFramesComeAtTheAllowedRateAndNothingIsLost() {
        Probe store = net.start(STORE).nextIncarnation();
        Probe client = net.client(0, STORE);
        Peer clientId = store.nextConnected();
        client.onReceive = received -> {
            client.host.network().unwanted(received.sender());
            client.received.add(received);
        };
        Submit junk = submit(FRAME_BYTES);
        long frames = (UnwantedInput.BURST_BYTES + 2 * UnwantedInput.BYTES_PER_SECOND) / FRAME_BYTES;

        long beganNanos = System.nanoTime();
        for (int frame = 0; frame < frames; frame++) {
            await(() -> store.ask(() -> store.host.network().hasRoom(clientId)));
            store.send(clientId, junk);
        }
        store.send(clientId, new Progress(1));

        for (int frame = 0; frame < frames; frame++) {
            assertThat(client.nextReceived().message()).isEqualTo(junk);
        }
        assertThat(client.nextReceived().message()).isEqualTo(new Progress(1));
        assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isGreaterThan(Duration.ofMillis(1990));
        assertThat(client.disconnected).isEmpty();
    }
}
