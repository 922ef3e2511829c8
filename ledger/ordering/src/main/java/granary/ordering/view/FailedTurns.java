package granary.ordering.view;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether so many of the recent turns have missed the unstretched deadline that the network may be slow.
 *
 * <p>A Byzantine leader can spoil its own turn. It can also spoil the turn that builds on its block, by keeping the block
 * or its notarization from some orderers, who must then fetch it. So a failed turn has two suspects. Of more than f
 * failed turns that share no suspect, one had only honest suspects. An earlier leader may still have spoiled it.
 */
final class FailedTurns {
    /**
     * For how many laps of the leaders a failed turn counts as a sign of a slow network. The order of leaders changes
     * with each lap, so a second one pairs the suspects in another way.
     */
    private static final int KEPT_LAPS = 2;

    /** The two suspects are the same if only the leader can be at fault. */
    private record Failure(long turn, int leader, int lastProposer) {}

    private final Committee orderers;
    private final Deque<Failure> failures = new ArrayDeque<>();
    private long turn;
    private long slowThroughTurn = -1;

    /** The leader of the last notarized block, until a whole deadline has passed in which to fetch that block. */
    private @Nullable NodeId lastProposer;

    FailedTurns(Committee orderers) {
        this.orderers = orderers;
    }

    void onTurn(NodeId leader, boolean missed, boolean notarized) {
        turn++;
        if (missed || !notarized) {
            failures.add(new Failure(turn, leader.index(), (lastProposer == null ? leader : lastProposer).index()));
        }
        if (notarized || missed) {
            lastProposer = notarized ? leader : null;
        }
        failures.removeIf(failure -> failure.turn() <= turn - (long) KEPT_LAPS * orderers.size());
        if (countWithoutSharedSuspects() > orderers.faults()) {
            slowThroughTurn = turn + orderers.size();
        }
    }

    /** The finding holds for a lap, because how many failures share no suspect also depends on which is counted first. */
    boolean suggestSlowNetwork() {
        return turn <= slowThroughTurn;
    }

    private int countWithoutSharedSuspects() {
        var suspects = new BitSet();
        int count = 0;
        for (Failure failure : failures) {
            if (!suspects.get(failure.leader()) && !suspects.get(failure.lastProposer())) {
                suspects.set(failure.leader());
                suspects.set(failure.lastProposer());
                count++;
            }
        }
        return count;
    }
}
