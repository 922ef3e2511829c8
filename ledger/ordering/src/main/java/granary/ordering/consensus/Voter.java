package granary.ordering.consensus;

import granary.ordering.chain.Ancestry;
import granary.ordering.chain.BlockTree;
import granary.ordering.proposal.BlockBuilder;
import granary.ordering.proposal.ProposalSchedule;
import granary.ordering.proposal.ProposalValidator;
import granary.ordering.sync.BackfillClient;
import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.DelayProbe;
import granary.ordering.view.ViewState;
import granary.ordering.vote.CollectedVotes;
import granary.ordering.vote.VoteBroadcaster;
import granary.ordering.vote.VoteSigner;
import granary.protocol.chain.Block;
import granary.protocol.chain.BlockHeader;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.OpeningProposal;
import granary.protocol.message.OrderingMessage.Proposed;
import granary.protocol.message.OrderingMessage.RepeatedProposal;
import granary.protocol.verify.Fault;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Applies Simplex's rules for proposing and voting. Each rule is evaluated again after every change, and casts at most
 * one vote in a view.
 */
final class Voter {
    /**
     * How often an orderer that is stuck in a view repeats its votes. Resending does not back off, so a quorum's return
     * is noticed this soon, however long it was away.
     */
    private static final long RESEND_MILLIS = 500;

    private final NodeId self;
    private final DeadlineTimer timer;
    private final VoteSigner voteSigner;
    private final BlockTree tree;
    private final ProposalValidator validator;
    private final ProposalSchedule schedule;
    private final LeaderFailureDetector failureDetector;
    private final DeadlineGrace grace;
    private final DelayProbe probe;
    private final BackfillClient backfill;
    private final VoteBroadcaster broadcaster;
    private final CollectedVotes collected;
    private final BlockBuilder builder;

    /** The view that was current on disk when this incarnation started. */
    private final long startView;

    Voter(
            NodeId self,
            DeadlineTimer timer,
            VoteSigner voteSigner,
            BlockTree tree,
            ProposalValidator validator,
            ProposalSchedule schedule,
            LeaderFailureDetector failureDetector,
            DeadlineGrace grace,
            DelayProbe probe,
            BackfillClient backfill,
            VoteBroadcaster broadcaster,
            CollectedVotes collected,
            BlockBuilder builder) {
        this.self = self;
        this.timer = timer;
        this.voteSigner = voteSigner;
        this.tree = tree;
        this.validator = validator;
        this.schedule = schedule;
        this.failureDetector = failureDetector;
        this.grace = grace;
        this.probe = probe;
        this.backfill = backfill;
        this.broadcaster = broadcaster;
        this.collected = collected;
        this.builder = builder;
        startView = tree.certificates().currentView();
    }

    /**
     * Applies every rule once.
     *
     * @param justNullified the views that have ended since the highest notarized block
     */
    void step(ViewState viewState, Ancestry tip, List<ViewState> justNullified) {
        // A leader whose block has yet to leave does nothing that can wait.
        boolean isProposing = viewState.proposal == null && voteSigner.hasCast(Choice.NOTARIZE, viewState.view);
        if (tip instanceof Ancestry.Known known && !isProposing) {
            builder.givePlaces(known, viewState.view);
        }
        finalizeWhatIsNotarized();
        justNullified.forEach(this::notarizeLate);
        if (voteSigner.maySignIn(viewState.view)) {
            if (!voteSigner.hasCast(Choice.NOTARIZE, viewState.view)) {
                if (viewState.leader.equals(self)) {
                    parentFor(tip).ifPresent(parent -> {
                        proposeIfDue(viewState, parent);
                        explainWait(viewState, parent);
                    });
                }
                notarizeIfValid(viewState);
            }
            nullifyIfLeaderFailed(viewState, tip);
            resendIfStuck(viewState);
        }
    }

    /**
     * Adds this node's vote to a certificate that formed without it. Byzantine voters can end a view before an honest
     * node has voted, and its peers would then take it for absent and skip its turn. After a notarization, its vote to
     * finalize shows that it is alive.
     */
    void onViewEnded(Vote certified) {
        if (certified.choice() != Choice.NOTARIZE && !voteSigner.hasCast(Choice.NOTARIZE, certified.view())) {
            cast(certified);
        }
    }

    /** The vote signer refuses if this node voted to nullify that view. A vote to notarize is not required first. */
    private void finalizeWhatIsNotarized() {
        tree.certificates()
                .highestOpenNotarization()
                .ifPresent(notarization -> cast(
                        Vote.toFinalize(notarization.view(), notarization.vote().block())));
    }

    private Optional<Ancestry.Known> parentFor(Ancestry tip) {
        return tip instanceof Ancestry.Known known ? Optional.of(known) : tree.heldBelowTip();
    }

    private void proposeIfDue(ViewState viewState, Ancestry.Known known) {
        if (!voteSigner.hasCast(Choice.NULLIFY, viewState.view) && tree.chain().knowsLiveBatches()) {
            openingToPropose(viewState, known)
                    .or(() -> ordinaryIfDue(viewState, known))
                    .ifPresent(block -> {
                        tree.pending().hold(block);
                        castIn(viewState, Vote.toNotarize(viewState.view, block.digest()));
                    });
        }
    }

    private Optional<Block> ordinaryIfDue(ViewState viewState, Ancestry.Known known) {
        return needsDescendant(known) || timer.hasCome(schedule.dueFromUs(known))
                ? Optional.of(builder.next(known, viewState.view, needsDescendant(known)))
                : Optional.empty();
    }

    /** An opening block is due as soon as there is one. Where a leader would extend it, it proposes that same block again. */
    private Optional<Block> openingToPropose(ViewState viewState, Ancestry.Known known) {
        if (known.endsEpoch()) {
            Block again = Objects.requireNonNull(
                    tree.pending().get(known.view(), known.parent().digest()));
            viewState.ownOpening = vote -> new RepeatedProposal(again, vote, known.view());
            return Optional.of(again);
        }
        Optional<BlockBuilder.ReadyOpening> fresh = mayEndEpochOn(known) ? builder.opening(known) : Optional.empty();
        fresh.ifPresent(
                opening -> viewState.ownOpening = vote -> new OpeningProposal(opening.block(), vote, opening.ready()));
        return fresh.map(BlockBuilder.ReadyOpening::block);
    }

    /**
     * A node whose fence is above the opening block's parent is fenced again in the next epoch. If that were more than f of them,
     * the epoch could not begin.
     */
    private boolean mayEndEpochOn(Ancestry.Known parent) {
        return parent.view() >= voteSigner.fence();
    }

    /**
     * A voter that lacks this leader's highest finalization may think that a batch is waiting, and give up on the view.
     * Byzantine voters can make a finalization and show it to the leader alone.
     */
    private void explainWait(ViewState viewState, Ancestry.Known known) {
        if (!viewState.waitExplained
                && !voteSigner.hasCast(Choice.NOTARIZE, viewState.view)
                && schedule.isIdle(known)
                && !allKnowWhatIsOrdered(viewState.view)) {
            viewState.waitExplained = true;
            broadcaster.showHighestCertificates();
        }
    }

    /**
     * The last votes for the head may still be on their way, but an empty head adds nothing to its parent. The votes of the
     * view just before may have come to the collectors alone.
     */
    private boolean allKnowWhatIsOrdered(long view) {
        BlockHeader head = tree.chain().head();
        List<Block> last = tree.chain().recent().above(head.height() - 1);
        boolean wereSentToAll = head.view() == 0 || head.view() < view - 1 || !collected.isActive();
        return (wereSentToAll && failureDetector.isFinalForAll(head.view()))
                || (last.stream().anyMatch(Block::isEmpty) && failureDetector.isFinalForAll(head.parentView()));
    }

    /** A block whose view was also nullified can become final only through a descendant, which is due at once. */
    private boolean needsDescendant(Ancestry.Known tip) {
        return !tip.batches().isEmpty()
                && tree.certificates().isNullified(tip.parent().view());
    }

    /** This rule applies even after this node has voted to nullify, so that too short a deadline costs little. */
    private void notarizeIfValid(ViewState viewState) {
        Proposed proposal = viewState.proposal;
        if (proposal == null || failureDetector.skips(viewState)) {
            return;
        }
        switch (tree.under(proposal)) {
            case Ancestry.Known ancestry -> {
                if (validator.approves(viewState, proposal, ancestry)
                        && (!(proposal instanceof OpeningProposal) || mayEndEpochOn(ancestry))) {
                    castIn(viewState, proposal.vote().statement());
                }
            }
            case Ancestry.Missing(var request) -> backfill.want(request, List.of(viewState.leader));
            case Ancestry.Impossible _ -> validator.reject(viewState, Fault.BAD_PROPOSAL);
        }
    }

    /**
     * A block may miss its deadline only because it holds a long backlog. The next leader's block would hold the same
     * and more, so the late block is notarized all the same. A later leader then builds on it with a small block, which
     * makes both final.
     *
     * <p>Peers show a starting node only its highest vote of each kind, so the loss of a late vote can go unnoticed.
     * Such a vote was in a view that the disk had already left, and so this incarnation casts none there.
     */
    private void notarizeLate(ViewState viewState) {
        if (viewState.view >= startView
                && voteSigner.maySignIn(viewState.view)
                && !voteSigner.hasCast(Choice.NOTARIZE, viewState.view)) {
            notarizeIfValid(viewState);
        }
    }

    private void nullifyIfLeaderFailed(ViewState viewState, Ancestry tip) {
        Vote nullify = Vote.toNullify(viewState.view);
        if (voteSigner.allows(nullify)
                && failureDetector.givesUpOn(
                        viewState,
                        tip,
                        () -> voteSigner.hasCast(Choice.NOTARIZE, viewState.view) && grace.holds(viewState))) {
            collected.giveUpOn(viewState);
            castIn(viewState, nullify);
        }
    }

    /** With f orderers down every vote is needed, so one lost message must not cost the whole view. */
    private void resendIfStuck(ViewState viewState) {
        if (timer.hasCome(viewState.earlyVoteResendMillis)) {
            viewState.earlyVoteResendMillis = ViewState.NEVER;
            broadcaster.repeatVotesFrom(viewState.view - 1, failureDetector::hasVotedIn);
        }
        if (viewState.stuckViewResendMillis == ViewState.NEVER && voteSigner.hasCast(Choice.NULLIFY, viewState.view)) {
            viewState.stuckViewResendMillis = timer.nowMillis() + RESEND_MILLIS;
        } else if (timer.hasCome(viewState.stuckViewResendMillis)) {
            viewState.stuckViewResendMillis = timer.nowMillis() + RESEND_MILLIS;
            broadcaster.resendToAll();
        }
        timer.wakeBy(viewState.stuckViewResendMillis);
    }

    private void castIn(ViewState viewState, Vote vote) {
        if (!collected.mayCollect(viewState, vote.choice())) {
            viewState.earlyVoteResendMillis = timer.nowMillis() + failureDetector.timeoutMillis();
        }
        cast(vote);
    }

    private void cast(Vote vote) {
        long castMillis = timer.nowMillis();
        voteSigner.cast(vote, signed -> {
            probe.onVoteSynced(timer.nowMillis() - castMillis);
            broadcaster.release(signed);
        });
    }
}
