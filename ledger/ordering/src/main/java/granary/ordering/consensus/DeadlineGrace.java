package granary.ordering.consensus;

import granary.ordering.view.DeadlineTimer;
import granary.ordering.view.ViewState;
import granary.ordering.vote.CodedProposals;
import granary.ordering.vote.VoteCollector;
import granary.protocol.genesis.Epoch;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Lets a voter wait beyond the deadline for a block for which it has voted. While liars abstain, a block needs the slowest
 * honest vote, and is final only if nobody has given up on it by then.
 *
 * <p>A faulty leader gains one message delay by this. If more than f voters wait, they pass on their pieces and all get the
 * block. Otherwise more than f vote to nullify, which ends the wait. See journal/late-blocks.md.
 */
final class DeadlineGrace {
    /**
     * A voter waits in vain at most so often within f + 1 views. Only a block that some honest voters refuse, or honest messages
     * that take twice the delay bound, can cause that.
     */
    private static final int MAX_IN_VAIN = 2;

    private final Epoch epoch;
    private final DeadlineTimer timer;
    private final VoteCollector votes;
    private final CodedProposals coded;

    /** The last views in which it did, oldest first. */
    private final Deque<Long> viewsInVain = new ArrayDeque<>();

    DeadlineGrace(Epoch epoch, DeadlineTimer timer, VoteCollector votes, CodedProposals coded) {
        this.epoch = epoch;
        this.timer = timer;
        this.votes = votes;
        this.coded = coded;
    }

    /** Whether to go on waiting, although the view's deadline has passed. */
    boolean holds(ViewState viewState) {
        int faults = epoch.ordering().faults();
        viewsInVain.removeIf(view -> view < viewState.view - faults);
        if (viewState.graceEndMillis == ViewState.NEVER) {
            if (viewsInVain.size() >= MAX_IN_VAIN || !coded.passOn(viewState)) {
                return false;
            }
            viewState.graceEndMillis = timer.nowMillis() + epoch.timing().viewDeadlineMillis();
        }
        if (timer.hasCome(viewState.graceEndMillis)) {
            viewsInVain.add(viewState.view);
            return false;
        }
        return epoch.ordering().nodes().stream()
                        .filter(voter -> votes.hasNullified(voter, viewState.view))
                        .count()
                <= faults;
    }
}
