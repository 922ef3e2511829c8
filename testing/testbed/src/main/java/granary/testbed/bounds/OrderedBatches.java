package granary.testbed.bounds;

import granary.protocol.certificate.BatchHeader;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.Message;
import granary.protocol.port.Host;
import granary.protocol.port.Machine;
import java.util.function.Consumer;

/** Follows the chain for the hostile members, as one of their nodes would, and reports each batch that is ordered. */
final class OrderedBatches implements Machine {
    private final Host host;
    private final NodeId orderer;
    private final Consumer<BatchHeader> ordered;
    private long nextHeight = 1;

    OrderedBatches(Host host, NodeId orderer, Consumer<BatchHeader> ordered) {
        this.host = host;
        this.orderer = orderer;
        this.ordered = ordered;
    }

    @Override
    public void start() {
        host.clock().every(1000, this::ask);
    }

    @Override
    public void receive(Peer sender, Message message) {
        if (message instanceof ChainMessage.Blocks(var segment)
                && segment.last().height() >= nextHeight) {
            nextHeight = segment.last().height() + 1;
            segment.blocks().forEach(block -> block.batches().forEach(ordered));
            ask();
        }
    }

    private void ask() {
        host.network().send(orderer, new ChainMessage.BlocksRequest(nextHeight));
    }
}
