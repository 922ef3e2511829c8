package granary.protocol.follow;

import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.ChainSegment;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ChainMessage;
import granary.protocol.message.ChainMessage.Blocks;
import granary.protocol.message.ChainMessage.Headers;
import granary.protocol.message.ChainMessage.Tip;
import granary.protocol.port.Host;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the finalized chain from untrusted orderers, and delivers its blocks in order and without gaps, having
 * verified each finalization and hash link. It does not check the availability certificates inside.
 *
 * <p>It decides when to ask. {@link BlockSources} decides whom, and the {@link SegmentChecker} judges the answers. It
 * keeps asking for blocks during a {@link HeaderWalk}, because another orderer may have a nearer proof.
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

    private final Host host;
    private final Pace pace;
    private final Consumer<Verified<ChainSegment>> next;
    private final ChainTipQuery tipQuery;
    private final BlockSources sources;
    private final SegmentChecker checker;
    private final SilenceTimer silence;
    private BlockHeader head;

    /** This is null unless the caller reads pruned blocks. */
    private @Nullable BlockAscent pruned;

    private boolean isInPacks;

    /** This is null unless the caller has asked to change chains. */
    private @Nullable Runnable replaced;

    private @Nullable Consumer<ChainSegment> forked;
    private LongConsumer walked = _ -> {};
    private boolean started;
    private boolean held;
    private boolean resting;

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
        this.host = host;
        this.pace = pace;
        this.next = next;
        head = after;
        silence = new SilenceTimer(host.clock(), pace.leastWaitMillis, SILENCE_MILLIS, this::onSilence);
        tipQuery = new ChainTipQuery(verifier, host, servers, this::onLaterTip);
        sources = new BlockSources(host, servers, () -> head.height() + 1);
        checker = new SegmentChecker(
                verifier, host, sources, pace.leastWaitMillis / 2, new Verdicts(), () -> ask(BUSY_SILENCE_MILLIS));
        moveTo(after);
    }

    public void start() {
        started = true;
        tipQuery.askUntilQuorumAnswers();
        host.clock().every(TIP_QUERY_MILLIS, () -> {
            sources.forgetRejections();
            tipQuery.ask(sources.candidate());
        });
        begin();
    }

    /** Goes on under a later epoch's committees. The head may still be in an earlier one. */
    public void enter(Verifier verifier) {
        sources.changeTo(verifier.epoch().committee(sources.layer()));
        checker.enter(verifier);
        tipQuery.enter(verifier);
        withPruned(ascent -> ascent.enter(verifier));
        if (started) {
            tipQuery.askUntilQuorumAnswers();
            begin();
        }
    }

    /**
     * Tells the caller whenever the head proves to have been replaced: a later final block, or an opening block, does not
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

    /**
     * Reads the blocks that the orderers have pruned from the holders' packs. The caller passes {@link ChainMessage.Ancestors} and shards to what
     * this returns, and reports new links to it.
     */
    public BlockDescent readPacks(Verifier verifier) {
        pruned = new BlockAscent(verifier, host, this::head, tipQuery::proven, this::deliverFromPacks, this::onWalked);
        return pruned.descent();
    }

    /**
     * Tells the caller of each height to which a walk has come down. Blocks without a finalization of their own are proven by hashes from
     * above, so the follower may work for a long time before it delivers the next one.
     */
    public void whileWalking(LongConsumer reached) {
        walked = reached;
    }

    /** While the caller is far behind, the sources are asked {@linkplain BlockRequestPacer one at a time}. */
    public void paceWhile(BooleanSupplier isFarBehind) {
        sources.paceWhile(isFarBehind);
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

    /** Whether a quorum of the present epoch has named the tip, which shows that the epoch had not ended by then. */
    public boolean hasHeardPresentQuorum() {
        return tipQuery.hasQuorum();
    }

    /** Whether a handover has ruled the head out. The follower then delivers nothing until it is made to jump. */
    public boolean isAstray() {
        return checker.isAstray();
    }

    /** Delivers nothing more until {@link #resume}, but still watches the tip. It keeps one answer at most. */
    public void hold() {
        held = true;
        checker.hold();
        withPruned(BlockAscent::stop);
        silence.stop();
    }

    public void resume() {
        if (held) {
            held = false;
            checker.checkNext();
            ask(BUSY_SILENCE_MILLIS);
            goOnInPacks();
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
        silence.expectWithin(millis);
    }

    /** Ends the rest between two requests, because the caller now waits for the next block. */
    public void hurry() {
        if (resting) {
            ask(BUSY_SILENCE_MILLIS);
        }
    }

    /** Asks a node that has said that it holds the next block. It need not be of the layer that is followed. */
    public void askAlso(NodeId holder) {
        if (!held) {
            sources.askAlso(holder);
        }
    }

    /** Repeats a request that was lost with the link, or because that node was still in another epoch. */
    public void connected(NodeId node) {
        if (!held) {
            sources.askAgain(node);
        }
    }

    public void receive(NodeId sender, ChainMessage message) {
        if (message instanceof Blocks(ChainSegment segment)) {
            sources.timeAnswer(sender, segment);
            if (checker.isNews(segment)
                    && (sources.answered(sender) || (pace == Pace.LIVE && sources.mayOffer(sender)))) {
                checker.offer(sender, segment);
            }
        } else if (sender.layer() != sources.layer()) {
            host.monitor().blame(sender, Fault.UNEXPECTED_MESSAGE);
        } else if (message instanceof Tip tip) {
            tipQuery.receive(sender, tip);
        } else if (message instanceof Headers page) {
            checker.receive(sender, page);
        }
    }

    private void begin() {
        if (replaced != null && isAstray()) {
            replaced.run();
        } else {
            ask(BUSY_SILENCE_MILLIS);
        }
    }

    private void moveTo(BlockHeader finalized) {
        head = finalized;
        isInPacks = false;
        withPruned(BlockAscent::stop);
        tipQuery.raiseTo(head);
        checker.onHeadMoved();
    }

    private void onWalked(long height) {
        walked.accept(height);
    }

    private void deliver(NodeId orderer, Verified<ChainSegment> verified) {
        boolean readsPacks = pruned != null && pruned.isBusy();
        moveTo(verified.value().last());
        // An orderer that has kept pruned blocks could otherwise end each read of the packs with a single block.
        isInPacks = readsPacks && isTooShort(verified.value());
        boolean stale = isStale();
        // Nothing that ends in a bridge is echoed or sealed, so a source that always adds one is as bad as a silent
        // one.
        if (((stale || !verified.value().bridge().isEmpty()) && isTooShort(verified.value()))
                || sources.isSlow(orderer)) {
            sources.drop(orderer);
        } else if (!sources.onOfferProven(orderer) && orderer.layer() == sources.layer()) {
            sources.prefer(orderer, pace.sources);
        }
        boolean behind = stale || isBehind();
        boolean busy = !verified.value().blocks().getLast().isEmpty();
        long silenceMillis = busy || behind ? BUSY_SILENCE_MILLIS : SILENCE_MILLIS;
        if (pace.restMillis == 0 || behind) {
            ask(silenceMillis);
        } else {
            resting = true;
            silence.rest(pace.restMillis, () -> ask(silenceMillis));
        }
        next.accept(verified);
        goOnInPacks();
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

    private void ask(long silenceMillis) {
        resting = false;
        if (!held) {
            // When we are far behind, answers are large and mostly alike, so one source is enough.
            sources.ask(tipQuery.tip().height() - head.height() > 2 ? 1 : pace.sources);
            silence.begin(silenceMillis);
        }
    }

    private void onSilence() {
        if (!checker.isChecking()) {
            sources.widen();
            withPruned(BlockAscent::fetchNext);
        }
    }

    /** The orderers are asked too, and take over where they have the blocks. */
    private void deliverFromPacks(Verified<ChainSegment> verified) {
        moveTo(verified.value().last());
        isInPacks = true;
        ask(BUSY_SILENCE_MILLIS);
        next.accept(verified);
        goOnInPacks();
    }

    private void goOnInPacks() {
        if (isInPacks && !held) {
            withPruned(BlockAscent::fetchNext);
        }
    }

    private void withPruned(Consumer<BlockAscent> action) {
        if (pruned != null) {
            action.accept(pruned);
        }
    }

    private void onLaterTip() {
        if (replaced != null && !isBehind() && tipQuery.tip().timeMillis() > head.timeMillis()) {
            replaced.run();
        } else if (!checker.isChecking() && isBehind()) {
            expectBlockWithin(BUSY_SILENCE_MILLIS);
        }
    }

    private boolean isBehind() {
        return tipQuery.tip().height() > head.height();
    }

    private final class Verdicts implements SegmentChecker.Listener {
        @Override
        public BlockHeader head() {
            return head;
        }

        @Override
        public boolean isHeld() {
            return held;
        }

        @Override
        public boolean changesChains() {
            return replaced != null;
        }

        @Override
        public boolean heedsForks() {
            return forked != null;
        }

        @Override
        public void extended(NodeId sender, Verified<ChainSegment> segment) {
            deliver(sender, segment);
        }

        @Override
        public void walkedDownTo(long height) {
            onWalked(height);
        }

        @Override
        public void replaced() {
            Objects.requireNonNull(replaced).run();
        }

        @Override
        public void forked(NodeId sender, ChainSegment rival) {
            sources.drop(sender);
            Objects.requireNonNull(forked).accept(rival);
        }

        /**
         * Junk may have crowded out an honest answer, so we ask again at once. Liars then use up their open requests
         * faster than timeouts give them new ones.
         */
        @Override
        public void rejected(NodeId sender, Fault fault) {
            host.monitor().blame(sender, fault);
            sources.reject(sender);
            ask(BUSY_SILENCE_MILLIS);
        }
    }
}
