package granary.testbed.bounds;

import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChunkQuery;
import granary.protocol.message.ExecutionMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import granary.protocol.register.LeafRange;
import java.util.List;

/** A faulty executor that runs nothing, and asks its peers without end for snapshots and old results. */
final class GreedyStateSyncClient implements Machine {
    /** It asks for one height for this long, so that its peers save a pin and then have to replace it. */
    private static final long PIN_MILLIS = 30_000;

    private final Host host;
    private final Genesis genesis;
    private long sealedHeight = 1;
    private long pinnedHeight = 1;
    private long request;

    GreedyStateSyncClient(Host host, Genesis genesis) {
        this.host = host;
        this.genesis = genesis;
    }

    @Override
    public void start() {
        host.clock().every(50, () -> genesis.execution().nodes().forEach(this::ask));
        host.clock().every(PIN_MILLIS, () -> pinnedHeight = sealedHeight);
    }

    @Override
    public void receive(Peer sender, Message message) {
        if (message instanceof ExecutionMessage.Attested(var signed)) {
            sealedHeight = Math.max(sealedHeight, signed.statement().height() - 20);
        }
    }

    private void ask(NodeId teacher) {
        long old = 1 + host.random().nextLong(sealedHeight);
        List<ChunkQuery> kinds = List.of(
                new ChunkQuery.Head(),
                new ChunkQuery.Page(pinnedHeight, 0),
                new ChunkQuery.Page(
                        pinnedHeight, host.random().nextInt(genesis.accounts().count() >> LeafRange.MAX_LEVEL)),
                new ChunkQuery.Results(old, Math.min(sealedHeight, old + 8)));
        host.network()
                .send(
                        teacher,
                        new ExecutionMessage.ChunkRequest(
                                request++, kinds.get(host.random().nextInt(kinds.size()))));
    }
}
