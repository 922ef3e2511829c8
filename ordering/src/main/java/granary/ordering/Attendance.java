package granary.ordering;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Who has been voting. Most votes go only to a collector, but votes to nullify go to all, so a nullified view is a roll
 * call. A quorum answers it, so at most f orderers can be absent from one.
 */
final class Attendance {
    private static final int KEPT_ROLL_CALLS = 64;

    private final long[] lastViews;

    /** When each recent view was nullified, in steady time. */
    private final NavigableMap<Long, Long> rollCalls = new TreeMap<>();

    private long currentView;

    Attendance(Committee orderers) {
        lastViews = new long[orderers.size()];
    }

    void enter(long view) {
        currentView = view;
    }

    void onRollCall(long view, long nowMillis) {
        rollCalls.putIfAbsent(view, nowMillis);
        if (rollCalls.size() > KEPT_ROLL_CALLS) {
            rollCalls.pollFirstEntry();
        }
    }

    /** A vote far ahead buys no more than one in the next view. */
    void heard(int voter, long view) {
        lastViews[voter] = Math.max(lastViews[voter], Math.min(view, currentView + 1));
    }

    /** When a quorum first nullified a view without this node, if one has since its last vote. */
    OptionalLong absentSince(NodeId node) {
        Map.Entry<Long, Long> entry = rollCalls.higherEntry(lastViews[node.index()]);
        return entry == null ? OptionalLong.empty() : OptionalLong.of(entry.getValue());
    }
}
