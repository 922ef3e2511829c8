package granary.testbed.sim.search;

import granary.testbed.bench.fault.FaultAction;
import granary.testbed.bench.fault.PlannedFault;
import java.util.ArrayList;
import java.util.List;

/**
 * One thing that some of an attacker's seats do.
 *
 * @param firstSeat a place in the attack's list of the party's seats
 * @param endSeat the place after the last
 */
record AttackMove(ParticipantKind party, FaultAction action, int firstSeat, int endSeat, Rhythm rhythm) {
    /** From the start, a move is on and off by turns. */
    record Rhythm(long startMillis, long onMillis, long offMillis) {}

    AttackMove doing(FaultAction other) {
        return new AttackMove(party, other, firstSeat, endSeat, rhythm);
    }

    AttackMove by(int first, int end) {
        return new AttackMove(party, action, first, end, rhythm);
    }

    AttackMove in(Rhythm other) {
        return new AttackMove(party, action, firstSeat, endSeat, other);
    }

    /** Neighbouring seats share a line. */
    List<PlannedFault> faults(List<Integer> seats, long untilMillis) {
        List<Integer> struck =
                seats.subList(firstSeat, endSeat).stream().sorted().toList();
        var faults = new ArrayList<PlannedFault>();
        for (long at = rhythm.startMillis; at < untilMillis; at += rhythm.onMillis + rhythm.offMillis) {
            long duration = Math.min(rhythm.onMillis, untilMillis - at);
            int first = 0;
            for (int last = 0; last < struck.size(); last++) {
                if (last + 1 == struck.size() || struck.get(last + 1) != struck.get(last) + 1) {
                    faults.add(
                            new PlannedFault(at, action, party.target(struck.get(first), struck.get(last)), duration));
                    first = last + 1;
                }
            }
        }
        return faults;
    }
}
