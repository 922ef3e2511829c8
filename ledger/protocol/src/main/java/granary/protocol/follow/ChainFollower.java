package granary.protocol.follow;

import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.BlocksRequest;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.port.Clock;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows the finalized chain from untrusted orderers, and delivers its blocks in order and without gaps, having
 * verified each finalization and hash link. It does not check the availability certificates inside.
 *
 * <p>It keeps a request waiting at each of a few orderers. The source that answers first is kept, and the others are
 * replaced over time, so a dead, slow or Byzantine source is dropped without having to be detected.
 *
 * <p>Blocks that lie far below any finalization come detached. The follower then walks down to them from the finalization
 * ({@link HeaderWalk}). It keeps asking for blocks meanwhile, because another orderer may have a nearer proof.
 *
 * <p>Executors serve the chain too, and may be followed in the orderers' place.
 */
public final class ChainFollower {
    /** An idle chain gains a block a second, so a longer silence means that our sources have failed, or ordering has. */
    private static final long SILENCE_MILLIS = 1300;

    /**
     * More orderers are asked after a silence this long, if the last block had batches or the follower is behind.
     * Blocks with batches come much faster, so the timeout after one of those is shorter.
     */
    private static final long BUSY_SILENCE_MILLIS = 300;

    /** How often one more orderer is asked for the tip. */
    private static final long TIP_QUERY_MILLIS = 2000;
    /** The most orderers that are asked for blocks at once. */
    private static final int MAX_SOURCES = 8;
    /**
     * A follower whose newest block is older than this counts itself as behind. Even an idle chain's newest block is
     * younger than this.
     */
    private static final long STALE_MILLIS = 2000;
    /**
     * The least size of a segment that shows good progress, counting one for each block and one for each 2 KiB. A full
     * segment has far more, and this many in each timeout is faster than any chain grows.
     */
    private static final int LARGE_SEGMENT_ITEMS = 128;

    public enum Pace {
        /** Fetches each block as soon as it is final. A seal waits for nine executors, so each must rarely be late. */
        LIVE(4, 0, 0),
        /** Fetches twice a second, so that one finalization is checked for many blocks. */
        RELAXED(1, 500, 0),
        /** Gives each source the time that a full segment takes on a member's slow link, which copies would fill. */
        PATIENT(1, 0, 4000);

        private final int sources;
        private final long restMillis;
        private final long leastWaitMillis;

        Pace(int sources, long restMillis, long leastWaitMillis) {
            this.sources = sources;
            this.restMillis = restMillis;
            this.leastWaitMillis = leastWaitMillis;
        }
    }

    private final Verifier verifier;
    private final Host host;
    private final Pace pace;
    private final Consumer<Verified<ChainSegment>> next;
    private final Committee orderers;
    private final ChainTipQuery tipQuery;
    private final FinalAnchors anchors = new FinalAnchors();
    private final HeaderWalk walk;

    /** The orderers that we are asking, the one that last served us first. */
    private final Deque<NodeId> sources = new ArrayDeque<>();

    /** The nodes that have an open request from us. Each may answer once, which bounds what we check. */
    private final Set<NodeId> asked = new HashSet<>();

    /** The nodes that have sent junk lately. {@link #askAlso} passes over them. */
    private final Set<NodeId> rejected = new HashSet<>();

    private final UncheckedSegments unchecked = new UncheckedSegments();
    private BlockHeader head;

    /** This is null unless the caller has asked to change chains. */
    private @Nullable Runnable replaced;

    private @Nullable Consumer<ChainSegment> forked;
    private int nextCandidate;
    private int nextForHeaders;
    private boolean held;
    private boolean resting;
    private boolean checking;
    private Clock.Timer timeout = Clock.Timer.NONE;
    private long timeoutEndsMillis;

    /** The shortest wait that the caller has named since we last asked for the next block. */
    private long expectedMillis = Long.MAX_VALUE;

    public ChainFollower(
            Verifier verifier, Host host, Pace pace, BlockHeader after, Consumer<Verified<ChainSegment>> next) {
        this(verifier, host, pace, verifier.epoch().ordering(), after, next);
    }

    /** Follows the nodes of that layer, which is ordering or execution. */
    public ChainFollower(
            Verifier verifier,
            Host host,
            Pace pace,
            Committee servers,
            BlockHeader after,
            Consumer<Verified<ChainSegment>> next) {
        this.verifier = verifier;
        this.host = host;
        this.pace = pace;
        this.next = next;
        this.head = after;
        orderers = servers;
        tipQuery = new ChainTipQuery(verifier, host, servers, this::onLaterTip);
        tipQuery.raiseTo(after);
        nextCandidate = host.random().nextInt(orderers.size());
        nextForHeaders = nextCandidate;
        anchors.want(after.height() + 1);
        walk = new HeaderWalk(
                verifier,
                host,
                anchors,
                pace.leastWaitMillis / 2,
                this::candidateForHeaders,
                () -> ask(BUSY_SILENCE_MILLIS));
    }

    public void start() {
        tipQuery.askUntilQuorumAnswers();
        host.clock().every(TIP_QUERY_MILLIS, () -> {
            rejected.clear();
            tipQuery.ask(candidate());
        });
        ask(BUSY_SILENCE_MILLIS);
    }

    /**
     * Tells the caller whenever the head proves to have been replaced, as by a recovery: a later final block does not
     * descend from it. The caller must then {@linkplain #jumpTo jump}. Older rivals are ignored, and their senders not blamed.
     */
    public void ifReplaced(Runnable listener) {
        replaced = listener;
        forked = _ -> {};
    }

    /**
     * Tells the caller of each final segment that continues another block than the head, at the head's height. Its sender
     * is then not blamed, since it may be honest and on the other side of a fork.
     */
    public void ifForked(Consumer<ChainSegment> rival) {
        forked = rival;
    }

    /** The last block delivered. */
    public BlockHeader head() {
        return head;
    }

    /** The latest block known to be final, delivered or not. It is never below the head. */
    public BlockHeader tip() {
        return isBehind() ? tipQuery.tip() : head;
    }

    /** Whether it has delivered everything that a quorum of orderers, asked after this start, knew to be final. */
    public boolean hasReachedTip() {
        return tipQuery.isReachedAt(head.height());
    }

    /** Whether it has delivered every block that anybody at all can have known to be final before this start. */
    public boolean hasCoveredStart() {
        return tipQuery.coversStartAt(head.view());
    }

    /** From now on {@link #hasCoveredStart} takes this moment for the start. */
    public void renewStart() {
        tipQuery.renewStart();
    }

    /** Delivers nothing more until {@link #resume}, but still watches the tip. It keeps one answer at most. */
    public void hold() {
        held = true;
        unchecked.keepOnlyOldest();
        walk.stop();
        timeout.cancel();
    }

    public void resume() {
        if (held) {
            held = false;
            checkNext();
            ask(BUSY_SILENCE_MILLIS);
        }
    }

    /** Continues from another block, which the caller knows to be final. */
    public void jumpTo(BlockHeader finalized) {
        moveTo(finalized);
        ask(BUSY_SILENCE_MILLIS);
    }

    /**
     * The caller has seen a sign that the next block is due within this long. If it has not come by then, more orderers
     * are asked. The sign need not be true: for each block, only a shorter wait than any before has an effect.
     */
    public void expectBlockWithin(long millis) {
        if (!held && !resting && millis < expectedMillis) {
            expectedMillis = millis;
            if (host.clock().steadyMillis() + millis < timeoutEndsMillis) {
                widenAfter(millis);
            }
        }
    }

    /** Asks a node that has said that it holds the next block. It need not be of the layer that is followed. */
    public void askAlso(NodeId holder) {
        if (!held && !rejected.contains(holder)) {
            request(holder);
        }
    }

    /** Repeats a request that was lost with the link. A patient follower would otherwise wait long for nothing. */
    public void connected(NodeId node) {
        if (!held && sources.contains(node) && asked.contains(node)) {
            request(node);
        }
    }

    public void receive(NodeId sender, ChainMessage message) {
        if (message instanceof Blocks(ChainSegment segment)) {
            receiveBlocks(sender, segment);
        } else if (sender.layer() != orderers.layer()) {
            host.monitor().blame(sender, Fault.UNEXPECTED_MESSAGE);
        } else if (message instanceof Tip tip) {
            tipQuery.receive(sender, tip);
        } else if (message instanceof Headers page) {
            walk.receive(sender, page);
        }
    }

    private void receiveBlocks(NodeId sender, ChainSegment segment) {
        if (isNews(segment) && asked.remove(sender)) {
            unchecked.offer(sender, segment);
            if (held) {
                unchecked.keepOnlyOldest();
            }
            checkNext();
        }
    }

    private boolean isNews(ChainSegment segment) {
        return segment.last().height() > head.height()
                && segment.blocks().getFirst().height() <= head.height() + 1;
    }

    /**
     * Answers are verified one at a time, because the others mostly hold the same blocks, and then need no check at
     * all.
     */
    private void checkNext() {
        while (!checking && !held && !unchecked.isEmpty()) {
            Map.Entry<NodeId, ChainSegment> answer = unchecked.remove();
            if (isNews(answer.getValue())) {
                check(answer.getKey(), answer.getValue());
            }
        }
    }

    private void check(NodeId orderer, ChainSegment offered) {
        BlockHeader previous = head;
        List<Block> news = offered.blocks().stream()
                .filter(block -> block.height() > previous.height())
                .toList();
        var segment = new ChainSegment(news, offered.bridge(), offered.finalization());
        BlockHeader first = news.getFirst().header();
        Consumer<ChainSegment> rival = forked;
        boolean supersedes = replaced != null && supersedes(segment, previous);
        if (rival != null && first.excludes(previous) && !supersedes && !segment.isDetached()) {
            checkRival(orderer, segment, rival);
            return;
        }
        boolean fits = first.follows(previous) || supersedes;
        if (!segment.isDetached()) {
            verify(orderer, () -> fits ? verifier.ordering().segment(segment) : new Rejected<>(Fault.BROKEN_CHAIN));
            return;
        }
        anchors.within(segment)
                .ifPresentOrElse(
                        anchor -> verify(
                                orderer, () -> fits ? anchored(segment, anchor) : new Rejected<>(Fault.BROKEN_CHAIN)),
                        () -> walkDownFrom(orderer, segment));
    }

    private void checkRival(NodeId sender, ChainSegment segment, Consumer<ChainSegment> rival) {
        checking = true;
        host.workers().run(() -> verifier.ordering().segment(segment), verdict -> {
            checking = false;
            switch (verdict) {
                case Rejected<ChainSegment>(Fault fault) -> reject(sender, fault);
                case Verified<ChainSegment> verified -> {
                    sources.remove(sender);
                    rival.accept(verified.value());
                }
            }
            checkNext();
        });
    }

    /** A block that was given up is older than any that came after the recovery, so showing one again has no effect. */
    private static boolean supersedes(ChainSegment segment, BlockHeader previous) {
        BlockHeader first = segment.blocks().getFirst().header();
        // An anchor may prove no more of a detached segment than its first block.
        BlockHeader proven = segment.isDetached() ? first : segment.last();
        return first.excludes(previous) && proven.timeMillis() > previous.timeMillis();
    }

    /** Runs as a task. */
    private Verdict<ChainSegment> anchored(ChainSegment detached, BlockHeader anchor) {
        return verifier.ordering().segmentEndingOn(anchor.digest(), detached.detachedThrough(anchor.height()));
    }

    private void verify(NodeId orderer, Supplier<Verdict<ChainSegment>> task) {
        BlockHeader previous = head;
        checking = true;
        host.workers().run(task, verdict -> {
            checking = false;
            switch (verdict) {
                case Rejected<ChainSegment>(Fault fault) -> reject(orderer, fault);
                case Verified<ChainSegment> verified -> {
                    if (!held && head.equals(previous)) {
                        if (verified.value().blocks().getFirst().header().follows(previous)) {
                            deliver(orderer, verified);
                        } else if (replaced != null) {
                            replaced.run();
                        }
                    }
                }
            }
            checkNext();
        });
    }

    /** The source is dropped like a silent one, since a Byzantine orderer can name a distant finalization at any time. */
    private void walkDownFrom(NodeId orderer, ChainSegment detached) {
        BlockHeader previous = head;
        sources.remove(orderer);
        checking = true;
        host.workers()
                .run(() -> verifier.ordering().finalized(detached.finalized(), detached.finalization()), verdict -> {
                    checking = false;
                    switch (verdict) {
                        case Rejected<BlockHeader>(Fault fault) -> reject(orderer, fault);
                        case Verified<BlockHeader> verified -> {
                            anchors.addFinalized(verified);
                            if (!held && head.equals(previous)) {
                                walk.start();
                            }
                        }
                    }
                    checkNext();
                });
    }

    /**
     * Junk may have crowded out an honest answer, so we ask again at once. Liars then use up their open requests faster
     * than timeouts give them new ones.
     */
    private void reject(NodeId orderer, Fault fault) {
        host.monitor().blame(orderer, fault);
        rejected.add(orderer);
        sources.remove(orderer);
        ask(BUSY_SILENCE_MILLIS);
    }

    private void moveTo(BlockHeader finalized) {
        head = finalized;
        tipQuery.raiseTo(head);
        anchors.want(head.height() + 1);
        walk.stop();
    }

    private void deliver(NodeId orderer, Verified<ChainSegment> verified) {
        moveTo(verified.value().last());
        boolean stale = isStale();
        if (stale && isTooShort(verified.value())) {
            sources.remove(orderer);
        } else if (orderer.layer() == orderers.layer()) {
            prefer(orderer);
        }
        boolean behind = stale || isBehind();
        boolean busy = !verified.value().blocks().getLast().isEmpty();
        long silenceMillis = busy || behind ? BUSY_SILENCE_MILLIS : SILENCE_MILLIS;
        if (pace.restMillis == 0 || behind) {
            ask(silenceMillis);
        } else {
            rest(silenceMillis);
        }
        next.accept(verified);
    }

    /**
     * The wall clock stands in for tip queries that Byzantine orderers leave unanswered. A wrong clock only makes us
     * change sources needlessly.
     */
    private boolean isStale() {
        return Math.max(host.clock().wallMillis(), tipQuery.tip().timeMillis()) - head.timeMillis() > STALE_MILLIS;
    }

    /**
     * A source that sends few blocks while we are far behind may be throttling us, just fast enough never to time out.
     */
    private static boolean isTooShort(ChainSegment segment) {
        return segment.blocks().stream()
                        .mapToInt(block -> 1 + block.bytes() / 2048)
                        .sum()
                < LARGE_SEGMENT_ITEMS;
    }

    private void prefer(NodeId orderer) {
        sources.remove(orderer);
        sources.addFirst(orderer);
        // Now and then even a working source is dropped, or a slow one with no competitor would never be replaced.
        if (host.random().nextInt(8) == 0) {
            sources.removeLast();
        }
        while (sources.size() > pace.sources) {
            sources.removeLast();
        }
    }

    private void rest(long silenceMillis) {
        resting = true;
        timeout.cancel();
        timeout = host.clock().after(pace.restMillis, () -> ask(silenceMillis));
    }

    private void ask(long silenceMillis) {
        resting = false;
        timeout.cancel();
        if (held) {
            return;
        }
        // When we are far behind, answers are large and mostly alike, so one source is enough.
        int wanted = tipQuery.tip().height() - head.height() > 2 ? 1 : pace.sources;
        addSourcesUpTo(wanted);
        sources.stream().limit(wanted).forEach(this::request);
        expectedMillis = Long.MAX_VALUE;
        widenAfter(silenceMillis);
    }

    private void widenAfter(long silenceMillis) {
        timeout.cancel();
        long waitMillis = Math.max(silenceMillis, pace.leastWaitMillis);
        timeoutEndsMillis = host.clock().steadyMillis() + waitMillis;
        timeout = host.clock().after(waitMillis, () -> widen(silenceMillis));
    }

    /**
     * Doubles the number of sources by adding new orderers. Sources that are dropped from the list may still answer.
     */
    private void widen(long waitedMillis) {
        int newcomers = Math.min(Math.max(2, sources.size()), orderers.size());
        for (int i = 0; i < newcomers && !checking; i++) {
            NodeId orderer = candidate();
            sources.remove(orderer);
            sources.addFirst(orderer);
            request(orderer);
        }
        while (sources.size() > MAX_SOURCES) {
            sources.removeLast();
        }
        widenAfter(Math.min(SILENCE_MILLIS, waitedMillis * 3 / 2));
    }

    private void onLaterTip() {
        if (replaced != null && !isBehind() && tipQuery.tip().timeMillis() > head.timeMillis()) {
            replaced.run();
        } else if (!checking && isBehind()) {
            expectBlockWithin(BUSY_SILENCE_MILLIS);
        }
    }

    private boolean isBehind() {
        return tipQuery.tip().height() > head.height();
    }

    private void addSourcesUpTo(int wanted) {
        for (int tries = 0; sources.size() < wanted && tries < orderers.size(); tries++) {
            NodeId orderer = candidate();
            if (!sources.contains(orderer)) {
                sources.addLast(orderer);
            }
        }
    }

    private void request(NodeId orderer) {
        asked.add(orderer);
        host.network().send(orderer, new BlocksRequest(head.height() + 1));
    }

    private NodeId candidate() {
        nextCandidate = linkedAfter(nextCandidate);
        return orderers.node(nextCandidate);
    }

    /** The walk has a round of its own, or the requests for blocks could take every honest orderer's turn. */
    private NodeId candidateForHeaders() {
        nextForHeaders = linkedAfter(nextForHeaders);
        return orderers.node(nextForHeaders);
    }

    /**
     * Returns the next orderer in round robin whose link is up. The stride keeps neighbours, which often fail together,
     * apart.
     */
    private int linkedAfter(int index) {
        int stride = orderers.size() % 7 == 0 ? 1 : 7;
        int next = index;
        for (int tries = 0; tries < orderers.size(); tries++) {
            next = (next + stride) % orderers.size();
            if (host.network().isConnected(orderers.node(next))) {
                break;
            }
        }
        return next;
    }
}
