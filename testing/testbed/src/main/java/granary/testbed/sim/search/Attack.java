package granary.testbed.sim.search;

import granary.testbed.bench.fault.PlannedFault;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The seats that an attacker holds, and what it does with them. Moves strike only those seats, whatever their number. */
record Attack(Map<ParticipantKind, List<Integer>> seats, List<AttackMove> moves) {
    Attack {
        seats = Map.copyOf(seats);
        moves = List.copyOf(moves);
    }

    List<Integer> seatsOf(ParticipantKind party) {
        return Objects.requireNonNull(seats.get(party));
    }

    Attack seated(ParticipantKind party, List<Integer> held) {
        var changed = new EnumMap<ParticipantKind, List<Integer>>(ParticipantKind.class);
        changed.putAll(seats);
        changed.put(party, List.copyOf(held));
        return new Attack(changed, moves);
    }

    Attack with(AttackMove move) {
        var more = new ArrayList<>(moves);
        more.add(move);
        return new Attack(seats, more);
    }

    Attack without(AttackMove move) {
        return new Attack(
                seats, moves.stream().filter(other -> !other.equals(move)).toList());
    }

    /** Takes over what the other attack does in one party, with its seats there. */
    Attack crossedWith(Attack other, ParticipantKind party) {
        var mixed = new ArrayList<>(moves);
        mixed.removeIf(move -> move.party() == party);
        other.moves.stream().filter(move -> move.party() == party).forEach(mixed::add);
        return new Attack(seats, mixed).seated(party, other.seatsOf(party));
    }

    List<PlannedFault> faults(long untilMillis) {
        return moves.stream()
                .flatMap(move -> move.faults(seatsOf(move.party()), untilMillis).stream())
                .sorted(Comparator.comparingLong(PlannedFault::atMillis))
                .toList();
    }
}
