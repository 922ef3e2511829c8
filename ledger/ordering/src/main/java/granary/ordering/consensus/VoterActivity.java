package granary.ordering.consensus;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Tracks the last view in which each orderer voted, to detect absent leaders. Every vote goes to all, and a quorum
 * votes in every view, so at most f orderers can have missed one.
 */
final class VoterActivity {
    /** The views whose end times are remembered, to tell since when an orderer has been silent. */
    private static final int KEPT_VIEWS = 64;

    private final long[] lastViews;

    /** When each recent view ended, in steady time. */
    private final NavigableMap<Long, Long> endedMillis = new TreeMap<>();

    private long currentView;

    VoterActivity(Committee orderers) {
        lastViews = new long[orderers.size()];
    }

    void enter(long view, long nowMillis) {
        if (currentView > 0) {
            endedMillis.put(view - 1, nowMillis);
        }
        if (endedMillis.size() > KEPT_VIEWS) {
            endedMillis.pollFirstEntry();
        }
        currentView = view;
    }

    /** A vote for a view far ahead counts only as a vote in the next view. */
    void heard(int voter, long view) {
        lastViews[voter] = Math.max(lastViews[voter], Math.min(view, currentView + 1));
    }

    long lastViewOf(NodeId node) {
        return lastViews[node.index()];
    }

    /** Returns when the first view after the node's last vote ended, if one has. */
    OptionalLong absentSince(NodeId node) {
        Map.Entry<Long, Long> entry = endedMillis.higherEntry(lastViews[node.index()]);
        return entry == null ? OptionalLong.empty() : OptionalLong.of(entry.getValue());
    }
}
