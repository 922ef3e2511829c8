package granary.runtime;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.OwnState;
import granary.protocol.message.OperatorMessage.StateRequest;
import granary.protocol.message.OperatorMessage.Status;
import granary.protocol.message.OperatorMessage.StatusRequest;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import granary.protocol.port.NodeMachine;
import granary.runtime.link.ConnectionHook;
import granary.runtime.link.LinkListener;
import granary.runtime.link.Links;
import granary.runtime.metrics.Subject.Connections;
import granary.runtime.monitor.Figures;
import granary.runtime.monitor.ProcessFigures;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a node's links meet its machine, if it has one just now. Answers for its status either way. Event loop only. */
final class NodeSlot implements LinkListener {
    private static final Logger LOG = LoggerFactory.getLogger(NodeSlot.class);

    private final NodeId self;
    private final Figures figures;
    private final Links links;
    private final RollCall rollCall;
    private @Nullable Occupant occupant;
    private volatile NodeStatus lastStatus = new NodeStatus(NodeStatus.State.CATCHING_UP, 0, "starting");
    private boolean opened;

    private record Occupant(Life life, NodeMachine machine) {}

    NodeSlot(EventLoop loop, Identity identity, Pools pools, ConnectionHook hook, Figures figures) {
        this.self = identity.self();
        this.figures = figures;
        links = new Links(loop, identity.genesis(), identity.signer(), pools.handshakes(), hook, figures, this);
        rollCall = new RollCall(loop, links);
    }

    Links links() {
        return links;
    }

    /** For any thread. */
    NodeStatus lastStatus() {
        return lastStatus;
    }

    Connections examine() {
        var _ = status();
        Set<NodeId> nodes = links.nodes();
        return new Connections(nodes, links.count() - nodes.size(), links.unsentBytes());
    }

    CompletableFuture<Map<NodeId, NodeStatus.State>> callRoll() {
        rollCall.heard(self, status().state());
        return rollCall.take();
    }

    void begin(Life life, Function<Host, NodeMachine> factory) {
        occupant = null;
        // Peers must learn that whatever they sent before is gone.
        links.dropAll();
        life.attempt(() -> {
            Consumer<Message> toSelf = message -> life.execute(() -> tell(machine -> machine.receive(self, message)));
            NodeMachine machine = factory.apply(life.host(new NodeNetwork(self, links, toSelf), figures));
            occupant = new Occupant(life, machine);
            machine.start();
            life.every(1000, this::status);
        });
        openLinks();
    }

    void halt(String reason) {
        if (occupant != null) {
            occupant = null;
            links.dropAll();
        }
        lastStatus = new NodeStatus(NodeStatus.State.HALTED, lastStatus.height(), reason);
        openLinks();
    }

    @Override
    public void connected(Peer peer) {
        tell(machine -> machine.connected(peer));
    }

    @Override
    public void disconnected(Peer peer) {
        if (peer instanceof NodeId node) {
            rollCall.lost(node);
        }
        tell(machine -> machine.disconnected(peer));
    }

    @Override
    public void received(Peer sender, Message message) {
        if (message instanceof StatusRequest(long request)) {
            SortedMap<String, Long> snapshot = figures.snapshot();
            ProcessFigures.addTo(snapshot);
            links.send(sender, new Status(request, status(), snapshot));
        } else if (message instanceof StateRequest) {
            links.send(sender, new OwnState(lastStatus.state()));
        } else if (message instanceof OwnState(var state) && sender instanceof NodeId node) {
            rollCall.heard(node, state);
        } else {
            tell(machine -> machine.receive(sender, message));
        }
    }

    private NodeStatus status() {
        tell(machine -> {
            NodeStatus status = machine.status();
            if (status.state() != lastStatus.state()) {
                LOG.info("{} is {} at height {}. {}", self, status.state(), status.height(), status.detail());
            }
            lastStatus = status;
        });
        return lastStatus;
    }

    private void tell(Consumer<NodeMachine> event) {
        Occupant current = occupant;
        if (current != null) {
            current.life().attempt(() -> event.accept(current.machine()));
        }
    }

    /** Of each pair of nodes, the one that genesis lists first dials. */
    private void openLinks() {
        if (!opened) {
            opened = true;
            links.open(node -> self.compareTo(node) < 0);
        }
    }
}
