package granary.ordering;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Leaders that lately failed, dawdled or censored, and so get a short timer. At most f are suspected at once. One timely
 * proposal clears a first offence; a leader that keeps offending needs more, or it would simply take turns.
 */
final class Suspects {
    private static final int MAX_TURNS_OWED = 64;
    private static final int GOOD_TURNS_TO_HALVE_PENALTY = 8;

    private final int limit;
    private final int[] penalties;
    private final int[] goodTurns;

    /** The timely turns that each suspect still owes, the earliest offender first. */
    private final Map<NodeId, Integer> owed = new LinkedHashMap<>();

    Suspects(Committee orderers) {
        limit = orderers.faults();
        penalties = new int[orderers.size()];
        goodTurns = new int[orderers.size()];
    }

    /** Whether the leader is one of so many worst suspects. Of two that owe the same, the later offender is worse. */
    boolean isAmongWorst(NodeId leader, int places) {
        return owed.containsKey(leader)
                && owed.entrySet().stream()
                        .sorted(Map.Entry.comparingByValue())
                        .skip(Math.max(0, owed.size() - places))
                        .anyMatch(suspect -> suspect.getKey().equals(leader));
    }

    int count() {
        return owed.size();
    }

    void onOffence(NodeId leader) {
        int penalty = Math.clamp(4L * penalties[leader.index()], 1, MAX_TURNS_OWED);
        penalties[leader.index()] = penalty;
        goodTurns[leader.index()] = 0;
        owed.remove(leader);
        owed.put(leader, penalty);
        if (owed.size() > limit) {
            owed.remove(Collections.min(owed.entrySet(), Map.Entry.comparingByValue())
                    .getKey());
        }
    }

    void onTimelyTurn(NodeId leader) {
        if (owed.containsKey(leader)) {
            owed.computeIfPresent(leader, (_, turns) -> turns > 1 ? turns - 1 : null);
        } else if (++goodTurns[leader.index()] == GOOD_TURNS_TO_HALVE_PENALTY) {
            goodTurns[leader.index()] = 0;
            penalties[leader.index()] /= 2;
        }
    }
}
