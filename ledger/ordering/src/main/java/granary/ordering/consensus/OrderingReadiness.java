package granary.ordering.consensus;

import granary.ordering.chain.BlockTree;
import granary.ordering.chain.CertificateStore;
import granary.ordering.chain.FinalizedChain;
import granary.ordering.view.ViewDeadline;
import granary.ordering.view.ViewState;
import granary.ordering.vote.RollbackCheck;
import granary.ordering.vote.VoteSigner;
import granary.protocol.chain.BlockHeader;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.message.NodeStatus;
import granary.protocol.message.NodeStatus.State;
import granary.protocol.port.Clock;
import granary.protocol.port.Disk;
import granary.protocol.port.Monitor;
import granary.protocol.port.Writes;
import java.util.Optional;

/** Tracks whether this orderer has caught up and holds the whole chain, and reports that as its status. */
final class OrderingReadiness {
    /**
     * The head may trail a finalization this long, because a finalization often arrives just before its block. Any
     * stretch of the view's deadline is added to this.
     */
    private static final long BEHIND_MILLIS = 1000;

    /**
     * An orderer that stays this long in one view, or more than 2f + 1 views beyond its last finalization, has stalled,
     * because even an idle ledger changes view every second. A slow network is allowed twice the deadline's stretch as
     * well, since a failed view takes the deadline and then the votes.
     */
    private static final long STALLED_MILLIS = 5000;

    /**
     * Whether this node durably holds the whole chain. It begins {@code INCOMPLETE}.
     *
     * <ul>
     *   <li>{@code INCOMPLETE} to {@code SYNCING}, once it has caught up, lacks no block, and has a final block at or
     *       above its fence.
     *   <li>{@code SYNCING} to {@code COMPLETE}, when the disk confirms the sync.
     *   <li>{@code SYNCING} or {@code COMPLETE} to {@code INCOMPLETE}, when one of those conditions no longer holds.
     * </ul>
     */
    private enum History {
        INCOMPLETE,
        /** Nothing is missing, but what was fetched may not yet survive a loss of power. */
        SYNCING,
        COMPLETE
    }

    private final int longestRunViews;
    private final Clock clock;
    private final Disk disk;
    private final RollbackCheck rollbackCheck;
    private final VoteSigner voteSigner;
    private final FinalizedChain chain;
    private final CertificateStore certificates;
    private final ViewDeadline deadline;
    private long finalizedViewAtStart = Long.MAX_VALUE;
    private long behindSinceMillis = ViewState.NEVER;
    private History history = History.INCOMPLETE;
    private int syncs;
    private long view;
    private long viewEnteredMillis;

    /** When the highest finalization was last near the current view. */
    private long finalityNearMillis = Long.MIN_VALUE;

    OrderingReadiness(
            Committee orderers,
            Clock clock,
            Disk disk,
            RollbackCheck rollbackCheck,
            VoteSigner voteSigner,
            BlockTree tree,
            ViewDeadline deadline) {
        // Each Byzantine leader can keep its own view and the next from being finalized.
        longestRunViews = 2 * orderers.faults() + 1;
        this.deadline = deadline;
        this.clock = clock;
        this.disk = disk;
        this.rollbackCheck = rollbackCheck;
        this.voteSigner = voteSigner;
        chain = tree.chain();
        certificates = tree.certificates();
    }

    void update() {
        long nowMillis = clock.steadyMillis();
        if (rollbackCheck.stage() != RollbackCheck.Stage.PASSED) {
            finalizedViewAtStart = Long.MAX_VALUE;
        } else if (finalizedViewAtStart == Long.MAX_VALUE) {
            finalizedViewAtStart = certificates.finalizedView();
        }
        boolean behind = chain.head().view() < certificates.finalizedView();
        behindSinceMillis = behind ? Math.min(behindSinceMillis, nowMillis) : ViewState.NEVER;
        if (view != certificates.currentView()) {
            view = certificates.currentView();
            viewEnteredMillis = nowMillis;
        }
        if (certificates.highestView() - certificates.finalizedView() <= longestRunViews) {
            finalityNearMillis = nowMillis;
        }
        syncHistoryOnceComplete();
    }

    /**
     * Whether this node has passed the rollback check, holds the tip that the check showed it, and knows every ordered
     * batch that has not expired.
     */
    boolean hasCaughtUp() {
        return rollbackCheck.stage() == RollbackCheck.Stage.PASSED
                && chain.head().view() >= finalizedViewAtStart
                && chain.knowsLiveBatches();
    }

    boolean holdsWholeChain() {
        return history == History.COMPLETE;
    }

    /** The lag is measured against verified finalizations, so no Byzantine peer can inflate it. */
    void report(Monitor monitor) {
        monitor.gauge(
                "lag_blocks",
                Math.max(0, certificates.finalizedView() - chain.head().view()));
        monitor.gauge("head_time_millis", chain.head().timeMillis());
    }

    NodeStatus status() {
        long height = chain.head().height();
        return whyCatchingUp()
                .map(detail -> new NodeStatus(State.CATCHING_UP, height, detail))
                .or(() -> whyRefilling().map(detail -> new NodeStatus(State.REFILLING, height, detail)))
                .orElse(NodeStatus.ready(height));
    }

    /** An operator who sees "verified" may wipe the next node, so readiness must survive a power cut. */
    private void syncHistoryOnceComplete() {
        if (!hasCaughtUp() || chain.missingBlocks() > 0 || isBelowFence()) {
            history = History.INCOMPLETE;
        } else if (history == History.INCOMPLETE) {
            history = History.SYNCING;
            int sync = ++syncs;
            disk.sync(new Writes(), () -> {
                if (history == History.SYNCING && sync == syncs) {
                    history = History.COMPLETE;
                }
            });
        }
    }

    /** The next epoch's opening block counts as its parent, since a fence above that parent is renewed on entering. */
    private boolean isBelowFence() {
        BlockHeader head = chain.head();
        boolean opensNextEpoch = head.epoch() > Epoch.numberOfView(certificates.currentView());
        return (opensNextEpoch ? head.parentView() : head.view()) < voteSigner.fence();
    }

    private Optional<String> whyCatchingUp() {
        long nowMillis = clock.steadyMillis();
        int missing = rollbackCheck.answersMissing();
        if (rollbackCheck.stage() == RollbackCheck.Stage.LOST) {
            return Optional.of(NodeStatus.LOST_VOTES + "; it needs answers from " + missing
                    + " more orderers that have lost nothing");
        }
        if (rollbackCheck.stage() != RollbackCheck.Stage.PASSED) {
            return Optional.of("checking its disk; it needs answers from " + Math.max(0, missing) + " more orderers");
        }
        if (!voteSigner.isOpen()
                || !chain.knowsLiveBatches()
                || nowMillis - BEHIND_MILLIS - deadline.stretchMillis() > behindSinceMillis) {
            return Optional.of("fetching the recent blocks, up to view " + certificates.finalizedView());
        }
        if (view <= voteSigner.fence()) {
            return Optional.of("fenced: in view " + view + ", and signs nothing through view " + voteSigner.fence());
        }
        long stalledMillis = nowMillis - STALLED_MILLIS - 2 * deadline.stretchMillis();
        if (viewEnteredMillis < stalledMillis) {
            return Optional.of(
                    chain.hasEnded()
                            ? "the next epoch's opening block is final, and too few executors have echoed it"
                            : "it cannot reach a quorum of orderers, and is still in view " + view);
        }
        return finalityNearMillis < stalledMillis
                ? Optional.of("it is in view " + view + ", and nothing has been finalized since view "
                        + certificates.finalizedView())
                : Optional.empty();
    }

    /**
     * This node may have lost the last copy of a block that was notarized below its fence, so it is ready only once a
     * block at or above the fence is final.
     */
    private Optional<String> whyRefilling() {
        if (chain.missingBlocks() > 0) {
            return Optional.of(chain.missingBlocks() + " older blocks are still missing");
        }
        if (isBelowFence()) {
            return Optional.of("waiting for a final block at or above its fence, view " + voteSigner.fence());
        }
        return history == History.COMPLETE ? Optional.empty() : Optional.of("syncing the blocks that it fetched");
    }
}
