package granary.member.charter;

import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.PublicKey;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.CharteredObserver;
import granary.protocol.genesis.Member;
import granary.protocol.genesis.RecordLimits;
import granary.protocol.genesis.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a drafter asks to change about who takes part. Everybody is given by name.
 *
 * @param admitted the new members, in the order of their numbers
 * @param clientKeys new keys for present members, or for whoever takes over a removed member's accounts
 * @param removed members, each with its observer, and other observers
 * @param observers new observers, or new keys for present ones
 */
public record MemberChange(
        List<Member> admitted,
        Map<String, PublicKey> clientKeys,
        Set<String> removed,
        Map<String, PublicKey> observers) {
    public static final MemberChange NONE = new MemberChange(List.of(), Map.of(), Set.of(), Map.of());

    /** What a member without a key keeps, since every reservation is above zero. */
    private static final int LEAST_RESERVATION = 1;

    Terms appliedTo(Terms present) {
        List<String> names = present.members().stream().map(Member::name).toList();
        var observing = new LinkedHashMap<String, PublicKey>();
        present.observers().forEach(observer -> observing.put(observer.name(), observer.key()));
        clientKeys
                .keySet()
                .forEach(name -> MalformedException.require(names.contains(name), "no member is called " + name));
        for (String name : removed) {
            MalformedException.require(
                    observing.remove(name) != null || names.contains(name), "no member or observer is called " + name);
            MalformedException.require(!observers.containsKey(name), name + " is named twice");
        }
        observing.putAll(observers);
        return admitting(changing(present))
                .withObservers(observing.entrySet().stream()
                        .map(named -> new CharteredObserver(named.getKey(), named.getValue()))
                        .toList());
    }

    private Terms changing(Terms present) {
        Capacity old = present.capacity();
        var members = new ArrayList<Member>();
        var reservations = new ArrayList<>(old.reservations());
        var dispersers = new ArrayList<>(old.dispersers());
        for (Member was : present.members()) {
            Member kept = removed.contains(was.name()) ? was.removed() : was;
            Member next = kept.withClientKey(clientKeys.getOrDefault(was.name(), kept.clientKey()));
            if (!next.hasClientKey()) {
                reservations.set(members.size(), LEAST_RESERVATION);
                dispersers.set(members.size(), Capacity.OWN_LANE);
            }
            members.add(next);
        }
        return present.withMembers(members, new Capacity(old.perSecond(), reservations, dispersers, old.limits()));
    }

    /** A new member gets the mean reservation. The others give that up in proportion, so the spare capacity stays. */
    private Terms admitting(Terms present) {
        if (admitted.isEmpty()) {
            return present;
        }
        Capacity old = present.capacity();
        long active = present.members().stream().filter(Member::hasClientKey).count();
        long sharing = active + admitted.size();
        long reserved =
                old.reservations().stream().mapToLong(Integer::longValue).sum();
        var members = new ArrayList<>(present.members());
        var reservations = new ArrayList<>(old.reservations());
        var dispersers = new ArrayList<>(old.dispersers());
        var limits = new ArrayList<>(old.limits());
        reservations.replaceAll(own -> (int) Math.max(LEAST_RESERVATION, own * active / sharing));
        admitted.forEach(member -> {
            members.add(member);
            reservations.add((int) Math.max(LEAST_RESERVATION, reserved / sharing));
            dispersers.add(leastUsed(dispersers));
            limits.add(RecordLimits.STANDARD);
        });
        return present.withMembers(members, new Capacity(old.perSecond(), reservations, dispersers, limits));
    }

    private static int leastUsed(List<Integer> dispersers) {
        return dispersers.stream()
                .filter(index -> index != Capacity.OWN_LANE)
                .min(Comparator.comparingInt(index -> Collections.frequency(dispersers, index)))
                .orElse(Capacity.OWN_LANE);
    }
}
