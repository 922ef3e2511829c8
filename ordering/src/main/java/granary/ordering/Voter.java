package granary.ordering;

import granary.protocol.chain.Block;
import granary.protocol.chain.Vote;
import granary.protocol.chain.Vote.Choice;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.OrderingMessage.Proposal;
import granary.protocol.verify.Fault;
import java.util.List;

/** Simplex's rules for voting. Each is looked at again whenever something has changed, and acts at most once in a view. */
final class Voter {
    /** It does not back off, so however long a quorum was away, its return is noticed this soon. */
    private static final long RESEND_MILLIS = 500;

    private final NodeId self;
    private final Alarm alarm;
    private final Guard guard;
    private final BlockTree tree;
    private final Admission admission;
    private final Pace pace;
    private final LeaderWatch watch;
    private final Backfill backfill;
    private final Outbox outbox;
    private final BlockBuilder builder;

    /** The view that the disk was in when this life began. */
    private final long startView;

    Voter(
            NodeId self,
            Alarm alarm,
            Guard guard,
            BlockTree tree,
            Admission admission,
            Pace pace,
            LeaderWatch watch,
            Backfill backfill,
            Outbox outbox,
            BlockBuilder builder) {
        this.self = self;
        this.alarm = alarm;
        this.guard = guard;
        this.tree = tree;
        this.admission = admission;
        this.pace = pace;
        this.watch = watch;
        this.backfill = backfill;
        this.outbox = outbox;
        this.builder = builder;
        startView = tree.certificates().currentView();
    }

    /** @param justNullified the rounds since the highest notarized block, which have ended */
    void step(Round round, Ancestry tip, List<Round> justNullified) {
        finalizeWhatIsNotarized();
        justNullified.forEach(this::notarizeLate);
        if (guard.maySignIn(round.view)) {
            if (!guard.hasCast(Choice.NOTARIZE, round.view)) {
                proposeIfDue(round, tip);
                notarizeIfValid(round);
            }
            nullifyIfHopeless(round, tip);
            resendIfStuck(round);
        }
    }

    /**
     * Liars can end a view before some honest node has voted in it. That node joins the outcome, or its peers would take
     * it for absent and skip its turn. After a notarization it has its vote to finalize for that.
     */
    void onViewEnded(Vote certified) {
        if (certified.choice() != Choice.NOTARIZE && !guard.hasCast(Choice.NOTARIZE, certified.view())) {
            cast(certified);
        }
    }

    /** The guard refuses if we nullified that view. Having voted to notarize is not required. */
    private void finalizeWhatIsNotarized() {
        tree.certificates()
                .highestOpenNotarization()
                .ifPresent(notarization -> cast(
                        Vote.toFinalize(notarization.view(), notarization.vote().block())));
    }

    private void proposeIfDue(Round round, Ancestry tip) {
        if (round.leader.equals(self)
                && !guard.hasCast(Choice.NULLIFY, round.view)
                && tree.chain().knowsLiveBatches()
                && tip instanceof Ancestry.Known known
                && (needsDescendant(known) || alarm.hasCome(pace.dueFromUs(known)))) {
            Block block = builder.next(known, round.view, needsDescendant(known));
            tree.pending().hold(block);
            castIn(round, Vote.toNotarize(round.view, block.digest()));
        }
    }

    /** A block whose view was also nullified can become final only through a later one, which is due at once. */
    private boolean needsDescendant(Ancestry.Known tip) {
        return !tip.batches().isEmpty()
                && tree.certificates().isNullified(tip.parent().view());
    }

    /** Also after we have nullified the view, so that a timer that was too short costs as little as it can. */
    private void notarizeIfValid(Round round) {
        Proposal proposal = round.proposal;
        if (proposal == null || watch.shuns(round)) {
            return;
        }
        switch (tree.under(proposal.block().header())) {
            case Ancestry.Known ancestry -> {
                if (admission.approves(round, proposal.block(), ancestry)) {
                    castIn(round, proposal.vote().statement());
                }
            }
            case Ancestry.Missing(var request) -> backfill.want(request, List.of(round.leader));
            case Ancestry.Impossible _ -> admission.reject(round, Fault.BAD_PROPOSAL);
        }
    }

    /**
     * A block may miss its deadline only because it holds a long backlog. The next leader's would hold the same and more,
     * so it is notarized all the same. A later leader then builds on it with a small block, which makes both final.
     *
     * <p>Peers show a starting node only its highest vote of each kind, so the loss of a late vote can go unnoticed. Such a
     * vote was in a view that the disk had already left, and so this life casts none there.
     */
    private void notarizeLate(Round round) {
        if (round.view >= startView && guard.maySignIn(round.view) && !guard.hasCast(Choice.NOTARIZE, round.view)) {
            notarizeIfValid(round);
        }
    }

    private void nullifyIfHopeless(Round round, Ancestry tip) {
        Vote nullify = Vote.toNullify(round.view);
        if (guard.allows(nullify) && watch.givesUpOn(round, tip)) {
            castIn(round, nullify);
        }
    }

    /** With f orderers down every vote is needed, so one lost message must not cost the whole view. */
    private void resendIfStuck(Round round) {
        if (alarm.hasCome(round.repeatMillis)) {
            round.repeatMillis = Round.NEVER;
            outbox.repeatVotesFrom(round.view - 1, watch::hasVotedIn);
        }
        if (round.resendMillis == Round.NEVER && guard.hasCast(Choice.NULLIFY, round.view)) {
            round.resendMillis = alarm.nowMillis() + RESEND_MILLIS;
        } else if (alarm.hasCome(round.resendMillis)) {
            round.resendMillis = alarm.nowMillis() + RESEND_MILLIS;
            outbox.resendToAll();
        }
        alarm.wakeBy(round.resendMillis);
    }

    private void castIn(Round round, Vote vote) {
        round.repeatMillis = alarm.nowMillis() + watch.patienceMillis();
        cast(vote);
    }

    private void cast(Vote vote) {
        guard.cast(vote, outbox::release);
    }
}
