package granary.member.charter;

import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Pruning;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Seat;
import granary.protocol.genesis.Terms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a drafter asks to change. Members are given by name, and whatever is not named stays as it is.
 *
 * @param seats the new holders of seats, or {@link Seat#VACANT}. A seat just beyond the end of its layer makes the layer grow
 * @param sizes the layers that shrink, by dropping their last seats
 * @param capacity in transfers a second. The reservations that are not named keep their share of it
 * @param dispersers the index of a storage node, or {@link Capacity#OWN_LANE}
 * @param version that of the protocol
 * @param pruning gives the next setting from the present one
 */
public record TermsChange(
        SortedMap<NodeId, Seat> seats,
        Map<Layer, Integer> sizes,
        OptionalInt capacity,
        Map<String, Integer> reservations,
        Map<String, Integer> dispersers,
        Map<String, Integer> maxAccounts,
        Map<String, Integer> maxHolds,
        Map<String, PublicKey> governanceKeys,
        MemberChange participants,
        OptionalInt version,
        UnaryOperator<Pruning> pruning) {

    public static TermsChange of(SortedMap<NodeId, Seat> seats, OptionalInt capacity) {
        return of(seats, capacity, MemberChange.NONE);
    }

    public static TermsChange of(SortedMap<NodeId, Seat> seats, OptionalInt capacity, MemberChange participants) {
        return of(seats, capacity, participants, OptionalInt.empty());
    }

    public static TermsChange of(
            SortedMap<NodeId, Seat> seats, OptionalInt capacity, MemberChange participants, OptionalInt version) {
        return new TermsChange(
                seats,
                Map.of(),
                capacity,
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                participants,
                version,
                UnaryOperator.identity());
    }

    public TermsChange withPruning(UnaryOperator<Pruning> other) {
        return new TermsChange(
                seats,
                sizes,
                capacity,
                reservations,
                dispersers,
                maxAccounts,
                maxHolds,
                governanceKeys,
                participants,
                version,
                other);
    }

    /** Throws a {@link MalformedException} if there can be no such terms. Whether they may follow the present ones is checked with the amendment. */
    public Terms appliedTo(Terms before) {
        Terms present = participants.appliedTo(before);
        List<String> names = present.members().stream().map(Member::name).toList();
        Stream.of(reservations, dispersers, maxAccounts, maxHolds, governanceKeys)
                .flatMap(byName -> byName.keySet().stream())
                .forEach(name -> MalformedException.require(names.contains(name), "no member is called " + name));
        Terms next = present.withVersion(version.orElse(present.version()));
        for (Committee committee : present.committees()) {
            next = next.withCommittee(changed(committee));
        }
        next = next.withPruning(pruning.apply(withoutVacant(present.pruning(), next.execution())));
        List<Member> members = present.members().stream()
                .map(member ->
                        member.withGovernanceKey(governanceKeys.getOrDefault(member.name(), member.governanceKey())))
                .toList();
        return next.withMembers(members, changed(present.capacity(), names, next.storage()));
    }

    private Committee changed(Committee present) {
        Layer layer = present.layer();
        int size = sizes.getOrDefault(layer, present.size());
        MalformedException.require(
                size >= Committee.MIN_SIZE && size <= present.size(),
                "%s can shrink to between %d and %d seats. It grows by newcomers"
                        .formatted(layer, Committee.MIN_SIZE, present.size()));
        var next = new ArrayList<>(present.seats().subList(0, size));
        seats.forEach((node, seat) -> {
            if (node.layer() == layer && node.index() < next.size()) {
                next.set(node.index(), seat);
            } else if (node.layer() == layer) {
                MalformedException.require(
                        node.index() == next.size() && !seat.isVacant() && !sizes.containsKey(layer),
                        "there is no seat %s. That layer would end with %s"
                                .formatted(node, new NodeId(layer, next.size() - 1)));
                next.add(seat);
            }
        });
        return new Committee(layer, next);
    }

    private Capacity changed(Capacity present, List<String> names, Committee storage) {
        int perSecond = capacity.orElse(present.perSecond());
        var reserved = new ArrayList<Integer>();
        var lanes = new ArrayList<Integer>();
        var limits = new ArrayList<RecordLimits>();
        for (int member = 0; member < names.size(); member++) {
            String name = names.get(member);
            long share = (long) present.reservations().get(member) * perSecond / present.perSecond();
            reserved.add(reservations.getOrDefault(name, (int) Math.max(1, share)));
            lanes.add(dispersers.getOrDefault(
                    name, unlessVacant(present.dispersers().get(member), present, storage)));
            RecordLimits own = present.limitsOf(member);
            limits.add(new RecordLimits(
                    maxAccounts.getOrDefault(name, own.accounts()), maxHolds.getOrDefault(name, own.holds())));
        }
        return new Capacity(perSecond, reserved, lanes, limits);
    }

    /** An expelled archiver's seat is dropped if enough remain. Otherwise pruning pauses until it is filled. */
    private static Pruning withoutVacant(Pruning present, Committee execution) {
        List<Integer> left = present.archivers().stream()
                .filter(seat ->
                        execution.has(seat) && !execution.seats().get(seat).isVacant())
                .toList();
        return left.size() > execution.faults() ? new Pruning(left, present.keepSeconds()) : present;
    }

    /** An expelled disperser's members go to the next storage node, and if possible to one that is no disperser yet. */
    private static int unlessVacant(int disperser, Capacity present, Committee storage) {
        if (disperser == Capacity.OWN_LANE
                || !storage.has(disperser)
                || !storage.seats().get(disperser).isVacant()) {
            return disperser;
        }
        return IntStream.range(1, storage.size())
                .mapToObj(step -> (disperser + step) % storage.size())
                .filter(index -> !storage.seats().get(index).isVacant())
                .min(Comparator.comparing(present.dispersers()::contains))
                .orElse(Capacity.OWN_LANE);
    }
}
