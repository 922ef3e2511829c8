package granary.runtime.link;

import static granary.runtime.Loopback.await;
import static org.assertj.core.api.Assertions.assertThat;

import granary.protocol.crypto.Signer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage.Progress;
import granary.runtime.Loopback;
import granary.runtime.Probe;
import granary.testkit.Slow;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** B2704. Each signer has a certificate of its own, and so stands for one process. */
class CrowdedMemberTest extends LinksFixture {
    @Test
    @Slow
    void idleClientsThatRunKeepTheirPlacesAndTheSurplusIsToldWhy() {
        Probe store = net.start(STORE).nextIncarnation();
        List<Probe> idle = Stream.generate(() -> net.client(0, STORE))
                .limit(PeerQuota.MAX_CONNECTIONS)
                .toList();
        idle.forEach(_ -> store.nextConnected());

        Probe surplus = net.client(net.genesis, Loopback.member(0), STORE);

        // So many tries take over 20 s.
        await(() -> net.metric(STORE, "refused_clients") > 45);
        assertThat(idle).allMatch(client -> client.disconnected.isEmpty());
        assertThat(linksOf(surplus).isRefusedBy(STORE)).isTrue();

        idle.getFirst().run(linksOf(idle.getFirst())::close);
        await(() -> !linksOf(surplus).isRefusedBy(STORE));
    }

    @Test
    void aProcessWithManyLinksGivesOneUpToAProcessWithFew() {
        Probe store = net.start(STORE).nextIncarnation();
        Signer pool = Loopback.member(0);
        for (int i = 0; i < PeerQuota.MAX_CONNECTIONS; i++) {
            net.client(net.genesis, pool, STORE);
            store.nextConnected();
        }

        Probe gateway = net.client(0, STORE);
        await(() -> net.metric(STORE, "refused_clients") > 3);

        gateway.send(STORE, new Progress(1));
        assertThat(store.nextReceived().message()).isEqualTo(new Progress(1));
        assertThat(gateway.disconnected).isEmpty();
    }

    @Test
    void theRefusalsOfMoreNodesThanMayLieExplainWhyNothingIsAnswered() {
        var refusals = new Refusals();

        refusals.add(net.genesis.keyOf(NodeId.execution(0)), Refusals.Reason.NO_ROOM);
        assertThat(refusals.explanation(net.genesis)).isEmpty();

        refusals.add(net.genesis.keyOf(NodeId.execution(1)), Refusals.Reason.NO_ROOM);
        assertThat(refusals.explanation(net.genesis).orElseThrow()).contains("its member has too many connections");
    }

    private static Links linksOf(Probe client) {
        return (Links) client.host.network();
    }
}
