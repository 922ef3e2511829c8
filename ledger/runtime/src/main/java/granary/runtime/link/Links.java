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
import granary.protocol.wire.LinkRule;
import granary.protocol.wire.Wire;
import granary.runtime.monitor.ThrottledLog;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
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
    private final Queue<SendQueue> unflushed = new ArrayDeque<>();
    private final Runnable flush = this::flush;
    private final LinkAdmission admission;
    private final UnwantedInput unwantedInput = new UnwantedInput();
    private final OtherReleases otherReleases = new OtherReleases();
    private final Refusals refusals = new Refusals();
    private final Reachability reachability = new Reachability(this, links.values());
    private final PublicKey ownKey;
    private volatile Roster roster;
    private @Nullable DialPlan dialPlan;
    private @Nullable ConnectionAcceptor acceptor;
    private int receivingBytes;
    private boolean isFlushDue;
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
        this(
                loop,
                new Roster(Directory.of(new Verifier(epoch, Ed25519.SCHEME)), signer.publicKey()),
                signer,
                handshakes,
                hook,
                monitor,
                listener);
    }

    public Links(
            EventLoop loop,
            Roster first,
            Signer signer,
            Executor handshakes,
            ConnectionHook hook,
            Monitor monitor,
            LinkListener listener) {
        this.loop = loop;
        roster = first;
        ownKey = signer.publicKey();
        this.hook = hook;
        this.monitor = monitor;
        this.listener = listener;

        tls = new Tls(this::roster, signer, handshakes);
        answerer = roster.self() instanceof ClientId ? new ChallengeAnswerer(this, signer, tls.certificate()) : null;
        challenges = new DailyChallenges(first.directory().epoch(), signer);
        admission = new LinkAdmission(this, links);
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
        checkLiveness();
    }

    /** Renames the open links, and dials what is new. The listener is not called from here. */
    public void follow(Roster next) {
        Roster last = roster;
        roster = next;
        if (next.directory().equals(last.directory())) {
            return;
        }
        admission.rename(last, next);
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
                sentBytes += enqueue(link, frame, message) ? Integer.BYTES + frame.length : 0;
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
    public boolean isDrained(Peer peer) {
        Link link = links.get(peer);
        return link != null && link.sendQueue().hasRoom() && link.sendQueue().heldBytes() < DRAINED_BYTES;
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

    /** Says why the nodes refuse this client, if it seems that they do. Any thread may call this method. */
    public Optional<String> refusal() {
        return refusals.explanation(epoch());
    }

    /** Any thread may call this method. */
    public boolean isKeyRefused() {
        return refusals.isCertain(Refusals.Reason.UNKNOWN_KEY, epoch());
    }

    /** Any thread may call this method. */
    public boolean isRefusedBy(NodeId node) {
        return refusals.has(epoch().keyOf(node));
    }

    /** Says that others do not reach this node, unless they have shown that they do. */
    public Optional<String> unreached() {
        return reachability.doubt();
    }

    Refusals refusals() {
        return refusals;
    }

    Reachability reachability() {
        return reachability;
    }

    PublicKey ownKey() {
        return ownKey;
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
        } else {
            admission.admit(proven, channel, origin);
        }
    }

    void opened(Link link) {
        link.rest(unwantedInput.restMillis(link.peer()));
        monitor.gauge("links", links.size());
        if (refusals.has(link.key())) {
            // Only an answer shows that the node has let it in this time.
            link.ping();
        }
        listener.connected(link.peer());
    }

    void makeRoomIfDue() {
        admission.makeRoomIfDue();
    }

    /** The flush runs after the events already due, so that what they send shares a write. */
    void flushSoon(SendQueue queue) {
        unflushed.add(queue);
        if (!isFlushDue) {
            isFlushDue = true;
            loop.execute(flush);
        }
    }

    void received(Link link, byte[] frame) {
        Peer sender = link.peer();
        receivingBytes = frame.length;
        if (sender instanceof Outsider) {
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

    void signalled(Link link, LinkSignal signal) {
        if (signal == LinkSignal.CALL_BACK && roster.self() instanceof NodeId && dialPlan != null) {
            dialPlan.callBack(link.key());
        }
        // A signal is input like any other, and a flood of them must not keep a client or the outsiders' turn busy.
        receivingBytes = 1;
        if (link.peer() instanceof Outsider) {
            link.rest(OUTSIDER_REST_MILLIS);
        } else {
            unwanted(link.peer());
        }
    }

    void closed(Link link) {
        links.remove(link.peer());
        if (dialPlan != null) {
            dialPlan.onLinkLost(link.key());
        }
        monitor.gauge("links", links.size());
        listener.disconnected(link.peer());
    }

    private void checkLiveness() {
        if (!closed) {
            var _ = loop.schedule(this::checkLiveness, LinkLiveness.CHECK_MILLIS, TimeUnit.MILLISECONDS);
            List.copyOf(links.values()).forEach(Link::checkLiveness);
        }
    }

    private void refuse(LinkRule rule, Fault fault) {
        if (rule.blamesSender()) {
            monitor.blame(rule.from(), fault);
        }
        unwanted(rule.from());
    }

    private boolean enqueue(Link link, byte[] frame, Message message) {
        if (frame.length > MAX_MESSAGE_BYTES) {
            warn(
                    LinkFailure.OVERSIZED_MESSAGES,
                    () -> "a " + message.getClass().getSimpleName() + " is too large to send");
            return false;
        }
        if (!link.offer(frame)) {
            monitor.count("dropped_messages", 1);
            return false;
        }
        return true;
    }

    private void flush() {
        isFlushDue = false;
        // What is queued meanwhile has a flush of its own.
        for (int due = unflushed.size(); due > 0; due--) {
            unflushed.remove().flush();
        }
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
