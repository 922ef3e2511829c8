package granary.ordering.proposal;

import granary.ordering.chain.Ancestry;
import granary.ordering.view.ViewState;
import granary.protocol.dispersal.TickPhase;
import granary.protocol.genesis.Timing;
import granary.protocol.port.Clock;
import java.util.OptionalLong;

/**
 * Decides when the next block is due: a tick after the last one while any batch waits, and otherwise after a second. A
 * voter never expects a block earlier than an honest leader proposes it, and uses no wall clock for that.
 */
public final class ProposalSchedule {
    /** The time between blocks while no batch is waiting. */
    private static final long IDLE_MILLIS = 1000;

    private final Clock clock;
    private final long tickMillis;
    private final AcknowledgementPool pool;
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

    public ProposalSchedule(Timing timing, Clock clock, AcknowledgementPool pool) {
        this.clock = clock;
        this.pool = pool;
        tickMillis = timing.tickMillis();
        lastBlockMillis = clock.steadyMillis();
        lastNotarizedMillis = lastBlockMillis;
        idleSinceMillis = lastBlockMillis;
    }

    public void onNotarized(ViewState viewState) {
        if (viewState.view > lastBlockView) {
            lastBlockView = viewState.view;
            lastBlockMillis = Math.min(Math.min(viewState.proposedMillis, viewState.dueMillis), clock.steadyMillis());
            lastNotarizedMillis = Math.min(viewState.expectedMillis, clock.steadyMillis());
            idleSinceMillis = clock.steadyMillis();
            lastBlockWasEmpty =
                    viewState.proposal != null && viewState.proposal.block().isEmpty();
        }
    }

    /**
     * Returns when this node's own block is due. One acknowledgement is enough, because voters may have heard from f
     * other holders that told the leader nothing. A block with batches is always followed promptly by another, in case
     * some voter lacks its finalization.
     */
    public long dueFromUs(Ancestry.Known tip) {
        if (isAtBoundary(tip)) {
            return lastBlockMillis;
        }
        OptionalLong sinceMillis = lastBlockWasEmpty && tip.batches().isEmpty()
                ? pool.namedSince(tip.batches())
                : OptionalLong.of(lastBlockMillis);
        return sinceMillis.isEmpty()
                ? lastBlockMillis + IDLE_MILLIS
                : Math.min(
                        lastBlockMillis + IDLE_MILLIS,
                        TickPhase.PROPOSE.nextAfter(
                                Math.max(lastBlockMillis, sinceMillis.getAsLong()), tickMillis, clock));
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
     * Returns when another leader's block is due. Batches in a notarized block that is not final count as waiting,
     * because they need a descendant.
     */
    public long dueFromPeer(Ancestry tip) {
        if (isAtBoundary(tip)) {
            return lastNotarizedMillis;
        }
        OptionalLong sinceMillis =
                tip instanceof Ancestry.Known known && known.batches().isEmpty()
                        ? pool.vouchedSince(known.batches())
                        : OptionalLong.of(lastNotarizedMillis);
        return sinceMillis.isEmpty()
                ? idleSinceMillis + IDLE_MILLIS
                : Math.min(
                        idleSinceMillis + IDLE_MILLIS,
                        Math.max(lastNotarizedMillis, sinceMillis.getAsLong()) + tickMillis);
    }
}
