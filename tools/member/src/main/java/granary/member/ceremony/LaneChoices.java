package granary.member.ceremony;

import granary.protocol.codec.MalformedException;
import granary.protocol.genesis.Capacity;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The founders' overrides of individual members' reservations and dispersers. Both maps are by the member's name.
 *
 * @param dispersers the index of a storage node, or {@link Capacity#OWN_LANE}
 */
public record LaneChoices(Map<String, Integer> reservations, Map<String, Integer> dispersers) {

    public LaneChoices {
        reservations = Map.copyOf(reservations);
        dispersers = Map.copyOf(dispersers);
    }

    /** Applies the overrides. The members that are not named share equally what is left of the reserved capacity. */
    Capacity appliedTo(Capacity equal, List<String> members) {
        Stream.concat(reservations.keySet().stream(), dispersers.keySet().stream())
                .forEach(name -> MalformedException.require(members.contains(name), "no member is called " + name));
        long left = sum(equal.reservations().stream()) - sum(reservations.values().stream());
        int others = members.size() - reservations.size();
        MalformedException.require(
                others == 0 || left >= others, "the reservations that are named leave nothing for the other members");
        int share = others == 0 ? 0 : (int) (left / others);
        return new Capacity(
                equal.perSecond(),
                members.stream()
                        .map(name -> reservations.getOrDefault(name, share))
                        .toList(),
                IntStream.range(0, members.size())
                        .mapToObj(member -> dispersers.getOrDefault(
                                members.get(member), equal.dispersers().get(member)))
                        .toList());
    }

    private static long sum(Stream<Integer> rates) {
        return rates.mapToLong(Integer::longValue).sum();
    }
}
