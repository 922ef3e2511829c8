package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.codec.Bytes;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ClientMessage.Submit;
import granary.protocol.message.OperatorMessage.EvidenceRequest;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a node lets a member's observer do, whatever program holds its key. */
@Timeout(180)
class ObserverLinksTest {
    private static final NodeId STORE = NodeId.storage(0);
    private static final Signer OBSERVER = Loopback.key("observer 0");

    private Loopback net;
    private Probe store;

    @BeforeEach
    void start(@TempDir Path dir) {
        net = new Loopback(dir, genesis -> genesis.withObserverKeys(Map.of(0, OBSERVER.publicKey())));
        store = net.start(STORE).nextIncarnation();
    }

    @AfterEach
    void close() {
        net.close();
    }

    @Test
    void itCannotUseUpItsMembersConnections() {
        for (int i = 0; i <= PeerQuota.MAX_CONNECTIONS; i++) {
            net.client(net.genesis, OBSERVER, STORE);
        }
        await(() -> net.metric(STORE, "refused_clients") > 0);

        net.client(0, STORE).send(STORE, new EvidenceRequest(1, 0));

        assertThat(((ClientId) store.nextReceived().sender()).member()).isZero();
    }

    @Test
    void whatItSubmitsIsNotDelivered() {
        Probe observer = net.client(net.genesis, OBSERVER, STORE);
        observer.nextConnected();

        observer.send(STORE, new Submit(List.of(Bytes.EMPTY)));
        observer.send(STORE, new EvidenceRequest(1, 0));

        assertThat(store.nextReceived().message()).isEqualTo(new EvidenceRequest(1, 0));
    }
}
