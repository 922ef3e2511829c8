package granary.runtime.link;

import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Ed25519;
import granary.protocol.crypto.PublicKey;
import granary.protocol.crypto.Signer;
import granary.protocol.genesis.ClientId;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Outsider;
import granary.protocol.genesis.Peer;
import granary.protocol.membership.Address;
import granary.protocol.membership.Directory;
import granary.protocol.membership.Roster;
import granary.protocol.message.Message;
import granary.protocol.port.Monitor;
import granary.protocol.port.Network;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verifier;
import granary.protocol.wire.Direction.End;
import granary.protocol.wire.LinkRule;
import granary.protocol.wire.Wire;
import granary.runtime.monitor.ThrottledLog;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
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

    /** How long a link is kept that is only good for fetching a directory: an outsider's, or one that was made by chance. */
    private static final long BRIEF_LINK_MILLIS = 30_000;

    /** How long an outsider's link is left unread after each frame. */
    private static final long OUTSIDER_REST_MILLIS = 100;

    private final EventLoop loop;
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
    private final PeerQuota outsiderQuota;
    private final UnwantedInput unwantedInput = new UnwantedInput();
    private final OtherReleases otherReleases = new OtherReleases();
    private volatile Roster roster;
    private @Nullable DialPlan dialPlan;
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
        roster = new Roster(Directory.of(new Verifier(epoch, Ed25519.SCHEME)), signer.publicKey());
        this.hook = hook;
        this.monitor = monitor;
        this.listener = listener;

        tls = new Tls(this::roster, signer, handshakes);
        answerer = roster.self() instanceof ClientId ? new ChallengeAnswerer(this, signer, tls.certificate()) : null;
        challenges = new DailyChallenges(epoch, signer);
        memoryLimit = new InboundMemoryLimit(() -> loop.execute(this::makeRoomIfDue));
        outsiderQuota = new PeerQuota(memoryLimit::grew);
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

    /** Begins to accept connections, and to keep links to the wanted seats' nodes, newcomers and leavers. */
    public void open(Predicate<NodeId> wanted) {
        open(wanted, List.of());
    }

    /** Does as the other form, and also tries these addresses while too few of the nodes that it knows can be reached. */
    public void open(Predicate<NodeId> wanted, List<Address> contacts) {
        if (acceptor != null) {
            acceptor.open();
        }
        dialPlan = new DialPlan(this, wanted, contacts);
        dialPlan.start();
    }

    /** Renames the open links, and dials what is new. The listener is not called from here. */
    public void follow(Roster next) {
        Roster last = roster;
        roster = next;
        if (next.directory().equals(last.directory())) {
            return;
        }
        List<Link> open = List.copyOf(links.values());
        links.clear();
        for (Link link : open) {
            Peer name = next.renamed(link.peer(), last);
            boolean hasLeft = name instanceof Outsider && !name.equals(link.peer());
            link.rename(name, new LinkRule(name, next.self()).maxFrameBytes());
            links.put(name, link);
            if (hasLeft) {
                keepBriefly(link);
            } else if (isVoid(link, last)) {
                loop.execute(link::close);
            }
        }
        tls.forgetAllBut(next.directory().nodes().keySet());
        if (dialPlan != null) {
            dialPlan.follow();
        }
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
            if (link != null && new LinkRule(roster.self(), peer).permits(message)) {
                frame = frame == null ? Wire.encode(message, roster.epochNumber()) : frame;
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
        if (link != null && roster.self() instanceof ClientId && !(sender instanceof Outsider)) {
            unwantedInput.charge(sender, receivingBytes);
            link.rest(unwantedInput.restMillis(sender));
        }
    }

    /** The nodes whose links are up. */
    public Set<NodeId> nodes() {
        return epoch().nodes().stream().filter(links::containsKey).collect(Collectors.toSet());
    }

    public int clients() {
        return (int) links.keySet().stream().filter(ClientId.class::isInstance).count();
    }

    /** Any thread may call this method. */
    public Roster roster() {
        return roster;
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

    Epoch epoch() {
        return roster.directory().epoch();
    }

    boolean hasLastingLinkTo(PublicKey node) {
        Link link = links.get(roster.nameOf(node));
        return link != null && link.origin() != Link.Origin.CHANCE;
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

    void admit(PublicKey proven, Channel channel, Link.Origin origin) {
        if (closed || !channel.isActive()) {
            Link.abort(channel);
        } else if (roster.nameOf(proven) instanceof ClientId client) {
            admitClient(proven, client.member(), channel);
        } else {
            admitNode(proven, channel, origin);
        }
    }

    void received(Peer sender, byte[] frame) {
        receivingBytes = frame.length;
        if (sender instanceof Outsider && links.get(sender) instanceof Link link) {
            link.rest(OUTSIDER_REST_MILLIS);
        }
        var rule = new LinkRule(sender, roster.self());
        Wire.Tagged sent;
        try {
            sent = Wire.decode(frame, rule.direction()).orElse(null);
        } catch (MalformedException e) {
            refuse(rule, Fault.MALFORMED);
            return;
        }
        if (sent == null) {
            refuse(rule, Fault.UNEXPECTED_MESSAGE);
            return;
        }
        monitor.count(RECEIVED_BYTES_OF_KIND.get(sent.message().getClass()), Integer.BYTES + frame.length);
        if (rule.admits(sent, roster.epochNumber())) {
            listener.received(sender, sent.message());
        } else {
            monitor.count("messages_of_other_epochs", 1);
            unwanted(sender);
        }
    }

    void closed(Link link) {
        links.remove(link.peer());
        monitor.gauge("links", links.size());
        listener.disconnected(link.peer());
    }

    private void refuse(LinkRule rule, Fault fault) {
        if (rule.blamesSender()) {
            monitor.blame(rule.from(), fault);
        }
        unwanted(rule.from());
    }

    /** Whether a member's key has been taken from it, or a node has moved away from the address that was dialed. */
    private boolean isVoid(Link link, Roster last) {
        return link.peer() instanceof ClientId
                ? !roster.knows(link.key())
                : link.origin() == Link.Origin.DIALED
                        && !roster.directory()
                                .addressOf(link.key())
                                .equals(last.directory().addressOf(link.key()));
    }

    private static void keepBriefly(Link link) {
        link.closeAfter(Duration.ofMillis(BRIEF_LINK_MILLIS));
    }

    /**
     * A node that dials again has given up on its old connection, though we may not have noticed its end. But if both ends have
     * just dialed, both keep the connection of the one whose duty that is.
     */
    private static boolean replaces(Link.Origin origin, Link old) {
        return switch (origin) {
            case DIALED -> true;
            case ACCEPTED -> old.origin() != Link.Origin.DIALED || old.age().toMillis() > Tls.HANDSHAKE_MILLIS;
            case INTRODUCTION -> old.origin() == Link.Origin.CHANCE;
            case CHANCE -> false;
        };
    }

    /** All the retired keys that dial this node share one quota. */
    private void admitNode(PublicKey key, Channel channel, Link.Origin origin) {
        Peer peer = roster.nameOf(key);
        if (peer instanceof NodeId node) {
            otherReleases.remove(node);
        }
        Link old = links.get(peer);
        if (old != null && replaces(origin, old)) {
            old.close();
        }
        PeerQuota quota = peer instanceof Outsider && origin == Link.Origin.ACCEPTED
                ? outsiderQuota
                : new PeerQuota(memoryLimit::grew);
        if (links.containsKey(peer) || !quota.hasRoomForConnection()) {
            Link.abort(channel);
        } else {
            add(key, peer, origin, channel, quota);
        }
    }

    private void admitClient(PublicKey key, int member, Channel channel) {
        PeerQuota quota = memberQuotas.computeIfAbsent(member, _ -> new PeerQuota(memoryLimit::grew));
        var client = new ClientId(member, ++clientConnections);
        if (quota.hasRoomForConnection()) {
            add(key, client, Link.Origin.ACCEPTED, channel, quota);
        } else {
            warn(
                    LinkFailure.REFUSED_CLIENTS,
                    () -> client + " already has " + PeerQuota.MAX_CONNECTIONS + " connections");
            Link.abort(channel);
        }
    }

    private void add(PublicKey key, Peer peer, Link.Origin origin, Channel channel, PeerQuota quota) {
        var link = new Link(
                this,
                key,
                peer,
                origin,
                channel,
                quota,
                turnsOf(peer),
                new LinkRule(peer, roster.self()).maxFrameBytes());
        if (peer instanceof Outsider || origin == Link.Origin.CHANCE) {
            keepBriefly(link);
        }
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
        if (peer instanceof ClientId || peer instanceof Outsider) {
            return memberTurns;
        }
        return End.of(roster.self()) == End.ORDERER && End.of(peer) == End.HOLDER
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
