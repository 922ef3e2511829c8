package granary.ordering.consensus;

import granary.ordering.view.ViewState;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Tracks the last view in which each orderer voted, to detect absent leaders. Where votes are collected, all hear only
 * the next leader's. A quorum votes in every view, so at most f orderers can have missed one that was nullified.
 */
final class VoterActivity {
    /** The views whose end times are remembered, to tell since when an orderer has been silent. */
    private static final int KEPT_VIEWS = 64;

    /** A view's end, in steady time, and whose votes in it went to all. */
    private record End(long millis, boolean allWereHeard, NodeId nextLeader) {}

    private final long[] lastViews;

    private final NavigableMap<Long, End> ends = new TreeMap<>();

    private final BitSet starting = new BitSet();
    private long currentView;

    VoterActivity(Committee orderers) {
        lastViews = new long[orderers.size()];
    }

    void enter(ViewState entered, boolean allWereHeard, long nowMillis) {
        if (currentView > 0) {
            ends.put(entered.view - 1, new End(nowMillis, allWereHeard, entered.leader));
        }
        if (ends.size() > KEPT_VIEWS) {
            ends.pollFirstEntry();
        }
        currentView = entered.view;
    }

    /** An orderer that has started again signs nothing until it has caught up. */
    void onStarted(NodeId node) {
        starting.set(node.index(), lastViews[node.index()] > 0);
    }

    boolean isStarting(NodeId node) {
        return starting.get(node.index());
    }

    /** A vote for a view far ahead counts only as a vote in the next view. */
    void heard(int voter, long view) {
        if (view > lastViews[voter]) {
            starting.clear(voter);
        }
        lastViews[voter] = Math.max(lastViews[voter], Math.min(view, currentView + 1));
    }

    long lastViewOf(NodeId node) {
        return lastViews[node.index()];
    }

    /** Returns when the first view ended in which the node should have been heard and was not, if one has. */
    OptionalLong absentSince(NodeId node) {
        for (End end : ends.tailMap(lastViews[node.index()], false).values()) {
            if (end.allWereHeard() || end.nextLeader().equals(node)) {
                return OptionalLong.of(end.millis());
            }
        }
        return OptionalLong.empty();
    }
}
