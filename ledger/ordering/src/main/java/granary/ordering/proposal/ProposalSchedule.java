package granary.ordering.proposal;

import granary.ordering.chain.Ancestry;
import granary.ordering.view.ViewState;
import granary.protocol.certificate.AvailabilityCertificate;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.dispersal.TickPhase;
import granary.protocol.genesis.Epoch;
import granary.protocol.port.Clock;
import java.util.OptionalLong;

/**
 * Decides when the next block is due: a tick after the last one while any batch waits, and otherwise after a second. A
 * voter never expects a block earlier than an honest leader proposes it, and uses no wall clock for that.
 *
 * <p>A leader proposes sooner once every waiting batch is certified. Such a block is early by its own timestamp. While no
 * batch waits, the next is due that much later, up to half a tick, or it would often come just before its batches.
 */
public final class ProposalSchedule {
    /** The time between blocks while no batch is waiting. */
    private static final long IDLE_MILLIS = 1000;

    /**
     * After so many blocks in a row have carried mostly batches that missed the block before, leaders return to the tick's
     * phase. That takes one more block, since a waiting batch lets none come later than a tick after the last.
     */
    private static final int LAGGING_BLOCKS = 3;

    private final int largeBytes;
    private final Clock clock;
    private final HolderPace pace;
    private final AcknowledgementPool pool;
    private final AcknowledgementDemand demand;
    private long lastBlockView;

    /** When the last block arrived, or was due if that was earlier. A late leader thus does not delay the next one. */
    private long lastBlockMillis;

    /**
     * The time from which other leaders' blocks are expected. It ignores when the last proposal arrived, because a
     * Byzantine leader can send it to some voters early.
     */
    private long lastNotarizedMillis;

    /**
     * When this node learnt of the last notarization. An idle second counts from then, because the next leader may not
     * have expected that block as early as this node did.
     */
    private long idleSinceMillis;

    private boolean lastBlockWasEmpty = true;
    private boolean lastBlockWasLarge;

    /** How early in its tick the last block was proposed, up to half a tick. */
    private long earlyMillis;

    private long laggingInARow;

    public ProposalSchedule(
            Epoch epoch, HolderPace pace, Clock clock, AcknowledgementPool pool, AcknowledgementDemand demand) {
        largeBytes = AvailabilityCertificate.maxBytes(epoch.storage()) / 4;
        this.demand = demand;
        this.clock = clock;
        this.pool = pool;
        this.pace = pace;
        lastBlockMillis = clock.steadyMillis();
        lastNotarizedMillis = lastBlockMillis;
        idleSinceMillis = lastBlockMillis;
    }

    public void onNotarized(ViewState viewState) {
        if (viewState.view > lastBlockView) {
            lastBlockView = viewState.view;
            Block block = viewState.proposal == null ? null : viewState.proposal.block();
            lastBlockWasEmpty = block != null && block.isEmpty();
            lastBlockWasLarge = block != null && block.certificate().bytes() > largeBytes;
            boolean lags = block != null && pool.knewMostOf(block.certificate().batches(), lastBlockMillis);
            laggingInARow = lags ? laggingInARow + 1 : 0;
            earlyMillis = block == null ? 0 : earlyMillisOf(block);
            lastBlockMillis = Math.min(Math.min(viewState.proposedMillis, viewState.dueMillis), clock.steadyMillis());
            lastNotarizedMillis = Math.min(viewState.expectedMillis, clock.steadyMillis());
            idleSinceMillis = clock.steadyMillis();
            demand.onNotarized(viewState);
        }
    }

    /** A block that follows a failed view is late for the tick before, and not early for its own. */
    private long earlyMillisOf(Block block) {
        BlockHeader header = block.header();
        long tickMillis = pace.leaderTickMillis();
        return block.isEmpty() || header.parentView() != header.view() - 1 || laggingInARow >= LAGGING_BLOCKS
                ? 0
                : Math.min(tickMillis / 2, TickPhase.PROPOSE.millisAhead(header.timeMillis(), tickMillis));
    }

    /** Returns when this node's own block is due. A backlog that a large block had no room for does not wait for the tick. */
    public long dueFromUs(Ancestry.Known tip) {
        if (isAtBoundary(tip) || (lastBlockWasLarge && pool.hasPlacesFromBefore(lastBlockMillis, tip.batches()))) {
            return lastBlockMillis;
        }
        long dueMillis = Math.min(lastBlockMillis + IDLE_MILLIS, deadline(tip));
        return mayProposeEarly(tip) ? Math.min(dueMillis, lastBlockMillis + pace.leaderTickMillis() / 2) : dueMillis;
    }

    /** A backlog, or a parent whose batches are not final, shows that the tick's phases are not what holds ordering up. */
    private boolean mayProposeEarly(Ancestry.Known tip) {
        return laggingInARow < LAGGING_BLOCKS
                && tip.batches().isEmpty()
                && pool.vouchedSince(tip.batches()).orElse(Long.MIN_VALUE)
                        > lastBlockMillis - pace.leaderTickMillis() / 2
                && pool.hasCompletedSince(nextTickMillis(), tip.batches());
    }

    /** Returns the start of the tick after the last block's. A block that was not early may arrive just after that. */
    private long nextTickMillis() {
        long tickMillis = pace.leaderTickMillis();
        return TickPhase.CUT.nextAfter(lastBlockMillis - (earlyMillis == 0 ? tickMillis / 4 : 0), tickMillis, clock);
    }

    /**
     * One acknowledgement is enough for a deadline, because voters may have heard from f other holders that told the
     * leader nothing. A block with batches is always followed promptly by another, in case some voter lacks its
     * finalization.
     */
    private long deadline(Ancestry.Known tip) {
        long tickMillis = pace.leaderTickMillis();
        OptionalLong namedMillis = pool.namedSince(tip.batches());
        if (lastBlockWasEmpty && tip.batches().isEmpty()) {
            return namedMillis.isEmpty()
                    ? ViewState.NEVER
                    : TickPhase.PROPOSE.nextAfter(
                            Math.max(lastBlockMillis, namedMillis.getAsLong()), tickMillis, clock);
        }
        if (earlyMillis == 0) {
            return TickPhase.PROPOSE.nextAfter(lastBlockMillis, tickMillis, clock);
        }
        // Voters allow a waiting batch a tick, of which a tenth is left for this node's sync.
        long forWaitingMillis = Math.max(
                lastBlockMillis + tickMillis, tickAfter(lastBlockMillis, namedMillis, tickMillis) - tickMillis / 10);
        return Math.min(
                Math.min(lastBlockMillis + earlyMillis + tickMillis, forWaitingMillis),
                TickPhase.PROPOSE.nextAfter(nextTickMillis(), tickMillis, clock));
    }

    private static long tickAfter(long blockMillis, OptionalLong waitingSinceMillis, long tickMillis) {
        return waitingSinceMillis.isEmpty()
                ? ViewState.NEVER
                : Math.max(blockMillis, waitingSinceMillis.getAsLong()) + tickMillis;
    }

    /** Nothing is sealed between an opening block and the next, so whatever builds on one is due at once. */
    private static boolean isAtBoundary(Ancestry tip) {
        return tip instanceof Ancestry.Known known && known.parent().isOpening();
    }

    /** Whether this node knows of no reason to propose before the idle second is over. */
    public boolean isIdle(Ancestry.Known tip) {
        return lastBlockWasEmpty
                && tip.batches().isEmpty()
                && pool.namedSince(tip.batches()).isEmpty();
    }

    /**
     * Returns when another leader's block is due. Batches in a notarized block that is not final need a descendant, which
     * may come half a tick later if that block was early.
     */
    public long dueFromPeer(Ancestry tip) {
        if (isAtBoundary(tip)) {
            return lastNotarizedMillis;
        }
        long tickMillis = pace.voterTickMillis();
        long descendantMillis = lastNotarizedMillis + tickMillis + earlyMillis;
        long dueMillis = tip instanceof Ancestry.Known known
                ? Math.min(
                        known.batches().isEmpty() ? ViewState.NEVER : descendantMillis,
                        tickAfter(lastNotarizedMillis, pool.vouchedSince(known.batches()), tickMillis))
                : lastNotarizedMillis + tickMillis;
        // A voter that defers saw a block with batches, which an honest leader follows this soon whether or not any
        // wait.
        long latestMillis =
                demand.isDeferred() ? lastNotarizedMillis + tickMillis + tickMillis / 2 : idleSinceMillis + IDLE_MILLIS;
        return Math.min(latestMillis, dueMillis);
    }
}
