package granary.runtime;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Role;
import granary.protocol.membership.NodeMembership;
import granary.protocol.membership.Roster;
import granary.protocol.message.MembershipStatus;
import granary.protocol.message.Message;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.OperatorMessage.OwnState;
import granary.protocol.message.OperatorMessage.StateRequest;
import granary.protocol.message.OperatorMessage.Status;
import granary.protocol.message.OperatorMessage.StatusRequest;
import granary.protocol.port.Disk;
import granary.protocol.port.Host;
import granary.protocol.port.NodeIdentity;
import granary.protocol.port.NodeMachine;
import granary.runtime.link.ConnectionHook;
import granary.runtime.link.LinkListener;
import granary.runtime.link.Links;
import granary.runtime.metrics.ObservedNode;
import granary.runtime.metrics.ObservedNode.Connections;
import granary.runtime.monitor.MetricsRegistry;
import granary.runtime.monitor.ProcessStats;
import granary.runtime.monitor.Release;
import granary.runtime.monitor.StallMeter;
import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dispatches the events of a node's links to its current state machine, if one is running. It answers status requests
 * even when none is. Use it only on the event loop.
 */
final class NodeDispatcher implements LinkListener {
    private static final Logger LOG = LoggerFactory.getLogger(NodeDispatcher.class);

    private final NodeIdentity identity;
    private final NodeId self;
    private final DirectoryStore directory;
    private final MetricsRegistry metrics;
    private final LongSupplier diskWaitMillis;
    private final Links links;
    private final PeerStatusPoll peerPoll;
    private @Nullable RunningMachine running;
    private volatile NodeStatus lastStatus = new NodeStatus(NodeStatus.State.CATCHING_UP, 0, "starting");
    private volatile @Nullable MembershipStatus lastMembership;
    private boolean opened;

    private record RunningMachine(Incarnation incarnation, NodeMembership machine) {}

    NodeDispatcher(
            EventLoop loop,
            NodeIdentity identity,
            DirectorySource source,
            WorkerPools pools,
            ConnectionHook hook,
            MetricsRegistry metrics,
            LongSupplier diskWaitMillis) {
        this.diskWaitMillis = diskWaitMillis;
        this.identity = identity;
        this.self = identity.self();
        this.metrics = metrics;
        links = new Links(loop, identity.epoch(), identity.signer(), pools.handshakes(), hook, metrics, this);
        directory = new DirectoryStore(
                source.file(), new Roster(source.directory(), identity.signer().publicKey()), links);
        peerPoll = new PeerStatusPoll(loop, links);
    }

    Links links() {
        return links;
    }

    /** Any thread may call this method. */
    NodeStatus lastStatus() {
        return lastStatus;
    }

    /** Any thread may call this method. */
    long diskWaitMillis() {
        return diskWaitMillis.getAsLong();
    }

    /** Any thread may call this method. */
    Optional<MembershipStatus> lastMembership() {
        return Optional.ofNullable(lastMembership);
    }

    Connections probe() {
        var _ = status();
        Set<NodeId> nodes = links.nodes();
        return new Connections(nodes, links.clients(), links.unsentBytes());
    }

    CompletableFuture<Map<NodeId, OwnState>> pollPeers() {
        if (links.roster().self().equals(self)) {
            peerPoll.heard(self, stateOf(status()));
        }
        return peerPoll.take();
    }

    /** Whether more peers of this layer say that they are verified than may be faulty. A halted node can ask too. */
    CompletableFuture<Boolean> peersCanReplaceHistory() {
        Committee layer = links.roster().directory().epoch().committee(self.layer());
        return pollPeers()
                .thenApply(states -> layer.nodes().stream()
                                .filter(node -> !node.equals(self)
                                        && states.containsKey(node)
                                        && states.get(node).verified())
                                .count()
                        > layer.faults());
    }

    void begin(Incarnation incarnation, Disk disk, Function<Host, NodeMachine> factory) {
        running = null;
        // Peers must learn that whatever they sent before is gone.
        links.dropAll();
        incarnation.attempt(() -> {
            Consumer<Message> toSelf = message -> {
                long sentIn = links.roster().epochNumber();
                incarnation.execute(() -> {
                    if (links.roster().epochNumber() == sentIn) {
                        tell(machine -> machine.receive(links.roster().self(), message));
                    }
                });
            };
            Host host = incarnation.host(new NodeNetwork(links, toSelf), metrics, identity.epoch());
            var machine = new NodeMembership(
                    identity, host, disk, directory.openFor(incarnation), (_, inner) -> factory.apply(inner));
            running = new RunningMachine(incarnation, machine);
            machine.start();
            incarnation.every(1000, this::status);
            var stalls = new StallMeter(metrics, host.clock().steadyMillis());
            incarnation.every(
                    StallMeter.PERIOD_MILLIS, () -> stalls.onTimer(host.clock().steadyMillis()));
        });
        openLinks();
    }

    void halt(String reason) {
        if (running != null) {
            running = null;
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
            peerPoll.lost(node);
        }
        tell(machine -> machine.disconnected(peer));
    }

    @Override
    public void received(Peer sender, Message message) {
        if (message instanceof StatusRequest(long request)) {
            SortedMap<String, Long> snapshot = metrics.snapshot();
            ProcessStats.addTo(snapshot);
            snapshot.put(OperatorClient.WALL_CLOCK_METRIC, System.currentTimeMillis());
            links.send(sender, new Status(request, status(), snapshot, Release.VERSION, lastMembership));
        } else if (message instanceof StateRequest) {
            links.send(sender, stateOf(lastStatus));
        } else if (message instanceof OwnState state) {
            if (sender instanceof NodeId node) {
                peerPoll.heard(node, state);
            }
        } else {
            tell(machine -> Incarnation.deliver(machine, sender, message));
        }
    }

    private static OwnState stateOf(NodeStatus status) {
        return new OwnState(status.state(), status.verified());
    }

    private NodeStatus status() {
        tell(machine -> {
            NodeStatus status = unlessDiskIsStuck(unlessUnreached(machine.status()));
            if (status.state() != lastStatus.state()) {
                LOG.info("{} is {} at height {}. {}", self, status.state(), status.height(), status.detail());
            }
            if (status.verified() && !lastStatus.verified()) {
                LOG.info("{} is verified: it has read all its data since its start", self);
            }
            lastStatus = status;
            note(machine.report());
        });
        return lastStatus;
    }

    private void note(MembershipStatus now) {
        MembershipStatus last = lastMembership;
        lastMembership = now;
        if (now.epoch() != (last == null ? Epoch.FIRST_EPOCH : last.epoch())
                || now.role() != (last == null ? Role.SEATED : last.role())) {
            LOG.info(
                    "{} is in epoch {}, with the role '{}'{}",
                    self,
                    now.epoch(),
                    now.role(),
                    now.role() == Role.RETIRED ? ". Stop it, delete its data and erase its key" : "");
        }
    }

    /** Clients could not use such a node, though it works over the links that it has dialed. */
    private NodeStatus unlessUnreached(NodeStatus status) {
        return links.unreached()
                .filter(_ -> status.state() == NodeStatus.State.READY)
                .map(doubt -> new NodeStatus(NodeStatus.State.CATCHING_UP, status.height(), doubt))
                .orElse(status);
    }

    /** The machine may still follow its peers in memory, but it signs nothing. */
    private NodeStatus unlessDiskIsStuck(NodeStatus status) {
        long millis = diskWaitMillis();
        return millis < ObservedNode.STUCK_DISK_MILLIS
                ? status
                : new NodeStatus(
                        NodeStatus.State.HALTED,
                        status.height(),
                        "its disk has been busy with one write for " + millis / 1000 + " s");
    }

    private void tell(Consumer<NodeMembership> event) {
        RunningMachine current = running;
        if (current != null) {
            current.incarnation().attempt(() -> event.accept(current.machine()));
        }
    }

    private void openLinks() {
        if (!opened) {
            opened = true;
            links.open(_ -> true);
        }
    }
}
