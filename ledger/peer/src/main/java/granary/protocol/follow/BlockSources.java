package granary.protocol.follow;

import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.port.Host;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Chooses the nodes that a {@link ChainFollower} asks for blocks. A request waits at each of a few. The source that
 * answers first is kept, and the others are replaced over time, so a dead, slow or Byzantine source is dropped without
 * having to be detected.
 */
final class BlockSources {
    /** The most nodes that are asked for blocks at once. */
    private static final int MAX_SOURCES = 8;

    /** Pacing ends at most this long after its cause, since the answers on a long path are always slow. */
    private static final long LINGER_MILLIS = 10_000;

    private final Host host;
    private final LongSupplier wantedHeight;

    /** The nodes that we are asking, the one that last served us first. */
    private final Deque<NodeId> sources = new ArrayDeque<>();

    /** The nodes that have an open request from us. Each may answer once, which bounds what we check. */
    private final Set<NodeId> asked = new HashSet<>();

    /** The nodes that have sent junk lately. {@link #askAlso} passes over them. */
    private final Set<NodeId> rejected = new HashSet<>();

    /** The servers that have sent blocks unasked, which have not proved true yet. */
    private final Set<NodeId> offering = new HashSet<>();

    private final BlockRequestPacer serversPacer;

    /** The nodes of another layer have their own, so that silent servers cannot take all the turns. */
    private final BlockRequestPacer othersPacer;

    private BooleanSupplier paced = () -> false;
    private long lingersUntilMillis = Long.MIN_VALUE;
    private Committee servers;
    private int nextCandidate;

    BlockSources(Host host, Committee servers, LongSupplier wantedHeight) {
        this.host = host;
        this.servers = servers;
        this.wantedHeight = wantedHeight;
        serversPacer = new BlockRequestPacer(host.clock());
        othersPacer = new BlockRequestPacer(host.clock());
        nextCandidate = host.random().nextInt(servers.size());
    }

    Layer layer() {
        return servers.layer();
    }

    void paceWhile(BooleanSupplier condition) {
        paced = condition;
    }

    void timeAnswer(NodeId node, ChainSegment segment) {
        pacerOf(node).onAnswer(node, segment);
    }

    /** Whether requests are paced, and those to that node's layer take long. */
    boolean isSlow(NodeId node) {
        return pacerOf(node).isSlow();
    }

    /** Keeps the sources whose seats the new committee still has. */
    void changeTo(Committee next) {
        servers = next;
        sources.removeIf(source -> !next.has(source.index()));
        rejected.clear();
    }

    /** Asks so many sources, and first adds new ones if there are fewer. */
    void ask(int count) {
        for (int tries = 0; sources.size() < count && tries < servers.size(); tries++) {
            NodeId node = candidate();
            if (!sources.contains(node)) {
                sources.addLast(node);
            }
        }
        sources.stream().limit(count).forEach(this::request);
    }

    void askAlso(NodeId holder) {
        if (!rejected.contains(holder)) {
            request(holder);
        }
    }

    void askAgain(NodeId node) {
        if (sources.contains(node) && asked.contains(node)) {
            request(node);
        }
    }

    /** Doubles the number of sources. Those that are dropped from the list may still answer. */
    void widen() {
        if (isPaced()) {
            replaceOne();
            return;
        }
        int added = Math.min(Math.max(2, sources.size()), servers.size());
        for (int i = 0; i < added; i++) {
            NodeId node = candidate();
            sources.remove(node);
            sources.addFirst(node);
            request(node);
        }
        keepFirst(MAX_SOURCES);
    }

    /** Closes the node's request, and returns whether it had one. */
    boolean answered(NodeId node) {
        return asked.remove(node);
    }

    /** A leader that has collected a finalization has it first, and sends it unasked. Each server may have one such offer. */
    boolean mayOffer(NodeId node) {
        return node.layer() == layer() && offering.add(node);
    }

    /** Returns whether the node's blocks had come unasked. They then earn it no place among the sources. */
    boolean onOfferProven(NodeId node) {
        return offering.remove(node);
    }

    /** Puts a source that has served first, and keeps at most so many. */
    void prefer(NodeId node, int kept) {
        sources.remove(node);
        sources.addFirst(node);
        // Now and then even a working source is dropped, or a slow one with no competitor would never be replaced.
        if (host.random().nextInt(8) == 0) {
            sources.removeLast();
        }
        keepFirst(kept);
    }

    void drop(NodeId node) {
        sources.remove(node);
    }

    void reject(NodeId node) {
        rejected.add(node);
        drop(node);
    }

    void forgetRejections() {
        offering.clear();
        rejected.clear();
    }

    NodeId candidate() {
        nextCandidate = linkedAfter(nextCandidate);
        return servers.node(nextCandidate);
    }

    /** The walk has a round of its own, or the requests for blocks could take every honest node's turn. */
    List<NodeId> inStrides() {
        return IntStream.range(0, servers.size())
                .mapToObj(i -> servers.node((nextCandidate + i * stride()) % servers.size()))
                .toList();
    }

    /** The round moves on only with a request that is sent, or the same few nodes could get every turn. */
    private void replaceOne() {
        if (serversPacer.isDue()) {
            NodeId node = candidate();
            sources.clear();
            sources.add(node);
            request(node);
        }
    }

    private int stride() {
        return servers.size() % 7 == 0 ? 1 : 7;
    }

    private void keepFirst(int count) {
        while (sources.size() > count) {
            sources.removeLast();
        }
    }

    private void request(NodeId node) {
        long height = wantedHeight.getAsLong();
        if (!isPaced()) {
            serversPacer.reset();
            othersPacer.reset();
        } else if (!pacerOf(node).admit(node, height)) {
            return;
        }
        asked.add(node);
        host.network().send(node, new ChainMessage.BlocksRequest(height));
    }

    /** A full queue delays the news of how far behind we are too, so pacing lingers while the answers are slow. */
    private boolean isPaced() {
        long nowMillis = host.clock().steadyMillis();
        if (paced.getAsBoolean()) {
            lingersUntilMillis = nowMillis + LINGER_MILLIS;
            return true;
        }
        return nowMillis < lingersUntilMillis && serversPacer.isSlow();
    }

    private BlockRequestPacer pacerOf(NodeId node) {
        return node.layer() == layer() ? serversPacer : othersPacer;
    }

    /**
     * Returns the next node in round robin whose link is up. The stride keeps neighbours, which often fail together,
     * apart.
     */
    private int linkedAfter(int index) {
        int next = index;
        for (int tries = 0; tries < servers.size(); tries++) {
            next = (next + stride()) % servers.size();
            if (host.network().isConnected(servers.node(next))) {
                break;
            }
        }
        return next;
    }
}
