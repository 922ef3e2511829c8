package granary.ordering;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/** Who has been voting. A quorum votes in every view, so at most f orderers can be absent from one. */
final class Attendance {
    private static final int KEPT_VIEWS = 64;

    private final long[] lastViews;

    /** When this node entered each recent view, in steady time. */
    private final NavigableMap<Long, Long> entries = new TreeMap<>();

    Attendance(Committee orderers) {
        lastViews = new long[orderers.size()];
    }

    void enter(long view, long nowMillis) {
        entries.putIfAbsent(view, nowMillis);
        if (entries.size() > KEPT_VIEWS) {
            entries.pollFirstEntry();
        }
    }

    /** A vote far ahead buys no more than one in the next view. */
    void heard(int voter, long view) {
        long currentView = entries.isEmpty() ? 0 : entries.lastKey();
        lastViews[voter] = Math.max(lastViews[voter], Math.min(view, currentView + 1));
    }

    /** When a quorum first finished a whole view without this node, if one has since its last vote. */
    OptionalLong absentSince(NodeId node) {
        Map.Entry<Long, Long> entry = entries.ceilingEntry(lastViews[node.index()] + 2);
        return entry == null ? OptionalLong.empty() : OptionalLong.of(entry.getValue());
    }
}
