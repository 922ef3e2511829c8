package granary.runtime.link;

import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.Guest;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.message.Message;
import granary.protocol.port.Monitor;
import granary.protocol.port.Network;
import granary.protocol.verify.Fault;
import granary.protocol.wire.Direction.End;
import granary.protocol.wire.Wire;
import granary.runtime.monitor.ThrottledLog;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and holds all the authenticated links of one node or client, and sends its messages over them. Apart from
 * {@link #listen}, use it only on its event loop.
 */
public final class Links implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(Links.class);
    private static final ClassValue<String> SENT_BYTES_OF_KIND = namedByKind("sent_bytes.");
    private static final ClassValue<String> RECEIVED_BYTES_OF_KIND = namedByKind("received_bytes.");

    private final EventLoop loop;
    private final Epoch epoch;
    private final Tls tls;
    private final @Nullable ChallengeAnswerer answerer;
    private final DailyChallenges challenges;
    private final ConnectionHook hook;
    private final Monitor monitor;
    private final LinkListener listener;
    private final ThrottledLog log = new ThrottledLog(LOG);
    private final Map<Peer, Link> links = new HashMap<>();
    private final Map<Integer, PeerQuota> memberQuotas = new HashMap<>();
    private final Set<SendQueue> unflushed = new LinkedHashSet<>();
    private final InboundMemoryLimit memoryLimit;
    private final LinkScheduler memberTurns;
    private final LinkScheduler holderTurns;
    private final InboundPolicy admission;
    private final UnwantedInput unwantedInput = new UnwantedInput();
    private final OtherReleases otherReleases = new OtherReleases();
    private @Nullable ConnectionAcceptor acceptor;
    private int receivingBytes;
    private long clientConnections;
    private boolean closed;

    /** The executor runs the handshakes' cryptography. */
    public Links(
            EventLoop loop,
            Epoch epoch,
            Signer signer,
            Executor handshakes,
            ConnectionHook hook,
            Monitor monitor,
            LinkListener listener) {
        this.loop = loop;
        this.epoch = epoch;
        this.hook = hook;
        this.monitor = monitor;
        this.listener = listener;
        admission = InboundPolicy.of(epoch, signer.publicKey());
        tls = new Tls(epoch, signer, handshakes);
        boolean isMember =
                epoch.members().stream().anyMatch(member -> member.clientKey().equals(signer.publicKey()));
        answerer = isMember ? new ChallengeAnswerer(this, signer, tls.certificate()) : null;
        challenges = new DailyChallenges(epoch, signer);
        memoryLimit = new InboundMemoryLimit(() -> loop.execute(this::makeRoomIfDue));
        memberTurns = LinkScheduler.ordinary(loop);
        holderTurns = LinkScheduler.keepingUp(loop, epoch.storage().size());
    }

    /**
     * Binds the node's port, or throws with the reason. Incoming connections wait in the backlog until {@link #open}.
     * Do not call this method on the event loop.
     */
    public void listen(NodeId self, InetSocketAddress address) throws IOException {
        acceptor = new ConnectionAcceptor(this, self, address);
    }

    public void open(Predicate<NodeId> dialed) {
        if (acceptor != null) {
            acceptor.open();
        }
        epoch.nodes().stream()
                .filter(dialed)
                .forEach(node -> new Dialer(this, node, epoch.seat(node), Dialer::lookUp).dial());
    }

    /**
     * Closes every link, so that peers see what they would see after a crash. The links then come back by themselves.
     */
    public void dropAll() {
        if (acceptor != null) {
            acceptor.dropUnproven();
        }
        List.copyOf(links.values()).forEach(Link::close);
    }

    public void close() {
        closed = true;
        if (acceptor != null) {
            acceptor.close();
        }
        dropAll();
    }

    @Override
    public void send(Peer to, Message message) {
        sendToAll(List.of(to), message);
    }

    @Override
    public void sendToAll(Collection<? extends Peer> peers, Message message) {
        byte[] frame = null;
        long sentBytes = 0;
        for (Peer peer : peers) {
            Link link = links.get(peer);
            if (link != null) {
                frame = frame == null ? Wire.encode(message) : frame;
                sentBytes += enqueue(link.sendQueue(), frame, message) ? Integer.BYTES + frame.length : 0;
            }
        }
        if (sentBytes > 0) {
            monitor.count("sent_bytes", sentBytes);
            monitor.count(SENT_BYTES_OF_KIND.get(message.getClass()), sentBytes);
        }
    }

    @Override
    public boolean isConnected(Peer peer) {
        return links.containsKey(peer);
    }

    @Override
    public boolean hasRoom(Peer peer) {
        Link link = links.get(peer);
        return link != null && link.sendQueue().hasRoom();
    }

    /** A node's links never rest, since the ledger's work comes over them. */
    @Override
    public void unwanted(Peer sender) {
        Link link = links.get(sender);
        if (link != null && admission.self() == End.MEMBER) {
            unwantedInput.charge(sender, receivingBytes);
            link.rest(unwantedInput.restMillis(sender));
        }
    }

    /** The nodes whose links are up. */
    public Set<NodeId> nodes() {
        return epoch.nodes().stream().filter(links::containsKey).collect(Collectors.toSet());
    }

    /** Counts the links to nodes and to clients alike. */
    public int count() {
        return links.size();
    }

    public OtherReleases otherReleases() {
        return otherReleases;
    }

    public long unsentBytes() {
        return links.values().stream()
                .mapToLong(link -> link.sendQueue().heldBytes())
                .sum();
    }

    EventLoop loop() {
        return loop;
    }

    Tls tls() {
        return tls;
    }

    DailyChallenges challenges() {
        return challenges;
    }

    public Epoch epoch() {
        return epoch;
    }

    /** Returns null for a node, which is not challenged. Its key is a file, so whoever can have it sign has the key itself. */
    @Nullable
    ChallengeAnswerer answerer() {
        return answerer;
    }

    ConnectionHook hook() {
        return hook;
    }

    boolean isClosed() {
        return closed;
    }

    void warn(LinkFailure failure, Supplier<String> text) {
        monitor.count(failure.counter, 1);
        log.warn(failure.counter, () -> text.get() + ". " + failure.advice);
    }

    void foundOtherRelease(Peer peer) {
        if (peer instanceof NodeId node) {
            otherReleases.add(node);
        }
        warn(LinkFailure.OTHER_RELEASES, () -> peer + " runs " + OtherReleases.IN_WORDS);
    }

    void admit(Peer proven, Channel channel) {
        if (closed || !channel.isActive()) {
            Link.abort(channel);
            return;
        }
        switch (proven) {
            case NodeId node -> admitNode(node, channel);
            case ClientId client -> admitClient(client.member(), channel);
            case Guest _, Outsider _ -> Link.abort(channel);
        }
    }

    void received(Peer sender, byte[] frame) {
        receivingBytes = frame.length;
        Message message;
        try {
            message = Wire.decode(frame, admission.from(sender))
                    .map(Wire.Tagged::message)
                    .orElse(null);
        } catch (MalformedException e) {
            monitor.blame(sender, Fault.MALFORMED);
            unwanted(sender);
            return;
        }
        if (message == null) {
            monitor.blame(sender, Fault.UNEXPECTED_MESSAGE);
            unwanted(sender);
            return;
        }
        monitor.count(RECEIVED_BYTES_OF_KIND.get(message.getClass()), Integer.BYTES + frame.length);
        listener.received(sender, message);
    }

    void closed(Link link) {
        links.remove(link.peer());
        monitor.gauge("links", links.size());
        listener.disconnected(link.peer());
    }

    /** A node that dials again has given up on its old connection, though we may not have noticed its end. */
    private void admitNode(NodeId node, Channel channel) {
        otherReleases.remove(node);
        Link old = links.get(node);
        if (old != null) {
            old.close();
        }
        add(node, channel, new PeerQuota(memoryLimit::grew));
    }

    private void admitClient(int member, Channel channel) {
        PeerQuota quota = memberQuotas.computeIfAbsent(member, _ -> new PeerQuota(memoryLimit::grew));
        var client = new ClientId(member, ++clientConnections);
        if (quota.hasRoomForConnection()) {
            add(client, channel, quota);
        } else {
            warn(
                    LinkFailure.REFUSED_CLIENTS,
                    () -> client + " already has " + PeerQuota.MAX_CONNECTIONS + " connections");
            Link.abort(channel);
        }
    }

    private void add(Peer peer, Channel channel, PeerQuota quota) {
        var link = new Link(this, peer, channel, quota, turnsOf(peer), admission.maxFrameBytes(peer));
        channel.pipeline().replace(Handshake.class, "link", link);
        links.put(peer, link);
        link.rest(unwantedInput.restMillis(peer));
        monitor.gauge("links", links.size());
        listener.connected(peer);
    }

    /**
     * All members share one turn. Each node has its own, since the ledger's work comes over the nodes' links. But at an
     * orderer the storage nodes share one, or a burst of their acknowledgements would delay every step of a view.
     */
    private LinkScheduler turnsOf(Peer peer) {
        if (!(peer instanceof NodeId)) {
            return memberTurns;
        }
        return admission.self() == End.ORDERER && End.of(peer) == End.HOLDER
                ? holderTurns
                : LinkScheduler.ordinary(loop);
    }

    private boolean enqueue(SendQueue sendQueue, byte[] frame, Message message) {
        if (frame.length > MAX_MESSAGE_BYTES) {
            warn(
                    LinkFailure.OVERSIZED_MESSAGES,
                    () -> "a " + message.getClass().getSimpleName() + " is too large to send");
            return false;
        }
        if (!sendQueue.offer(frame)) {
            monitor.count("dropped_messages", 1);
            return false;
        }
        if (unflushed.isEmpty()) {
            // The flush runs after the events already due, so that what they send shares a write.
            loop.execute(this::flush);
        }
        unflushed.add(sendQueue);
        return true;
    }

    /** Closing a link calls the listener, so this method must not run while the listener is sending. */
    void makeRoomIfDue() {
        for (Link link : memoryLimit.review(links.values())) {
            warn(
                    LinkFailure.EVICTED_LINKS,
                    () -> "dropped the link to " + link.peer() + ", which held the most when memory ran short");
            link.close();
        }
    }

    private void flush() {
        List<SendQueue> due = List.copyOf(unflushed);
        unflushed.clear();
        due.forEach(SendQueue::flush);
    }

    private static ClassValue<String> namedByKind(String prefix) {
        return new ClassValue<>() {
            @Override
            protected String computeValue(Class<?> kind) {
                return prefix + kind.getSimpleName();
            }
        };
    }
}
