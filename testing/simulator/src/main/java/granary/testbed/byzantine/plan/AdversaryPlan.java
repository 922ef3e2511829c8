package granary.testbed.byzantine.plan;

import granary.protocol.genesis.MemberId;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Principal;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which switches are on in which nodes and members: {@link #ISOLATE}, and each {@link Tactic#switchName}. Immutable. */
public final class AdversaryPlan {
    public static final AdversaryPlan NONE = new AdversaryPlan(Map.of());

    /** Cuts a node off from the clients, and from every node that is not isolated too. */
    public static final String ISOLATE = "isolate";

    private static final String MEMBER = "member:";

    private record Switches(SortedSet<String> names, Map<Lie, Tactic> tactics) {}

    private static final Switches OFF = new Switches(Collections.emptySortedSet(), Map.of());

    private final Map<Principal, Switches> byOwner;

    /** In one order, however the plot came about, so that the liars agree on who does what. */
    private final List<Principal> owners;

    private AdversaryPlan(Map<Principal, Switches> byOwner) {
        this.byOwner = byOwner;
        owners = byOwner.keySet().stream()
                .sorted(Comparator.comparing(Principal::encode, Arrays::compareUnsigned))
                .toList();
    }

    /** Undoes {@link #toString}. */
    public static AdversaryPlan parse(String text) {
        AdversaryPlan adversaryPlan = NONE;
        for (String line : text.lines().toList()) {
            List<String> words = List.of(line.split(" ", -1));
            String owner = words.getFirst();
            adversaryPlan = adversaryPlan.with(
                    owner.startsWith(MEMBER)
                            ? new MemberId(Integer.parseInt(owner.substring(MEMBER.length())))
                            : NodeId.parse(owner),
                    words.subList(1, words.size()));
        }
        return adversaryPlan;
    }

    /** This plot, but with exactly these switches on in that node or member. */
    public AdversaryPlan with(Principal owner, Collection<String> on) {
        var names = new TreeSet<>(on);
        var tactics = new EnumMap<Lie, Tactic>(Lie.class);
        for (String name : names) {
            if (!name.equals(ISOLATE)) {
                Tactic tactic = Stream.of(Lie.values())
                        .filter(lie -> lie.mayBeToldBy(owner))
                        .flatMap(lie -> Tactic.parse(lie, lie.switchName(), name).stream())
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException(owner + " has no switch named " + name));
                tactics.put(tactic.lie(), tactic);
            }
        }
        var changed = new HashMap<>(byOwner);
        changed.compute(
                owner, (_, _) -> on.isEmpty() ? null : new Switches(Collections.unmodifiableSortedSet(names), tactics));
        return new AdversaryPlan(changed);
    }

    /** The nodes that have a switch on. */
    public List<NodeId> nodes() {
        return owners.stream()
                .filter(NodeId.class::isInstance)
                .map(NodeId.class::cast)
                .toList();
    }

    public SortedSet<String> switchesOf(Principal owner) {
        return byOwner.getOrDefault(owner, OFF).names();
    }

    public boolean isolates(Principal owner) {
        return switchesOf(owner).contains(ISOLATE);
    }

    public Optional<Tactic> tacticOf(Principal owner, Lie lie) {
        return Optional.ofNullable(byOwner.getOrDefault(owner, OFF).tactics().get(lie));
    }

    public boolean tells(Principal owner, Lie lie) {
        return tacticOf(owner, lie).isPresent();
    }

    /** Whether it tells any lie at all. */
    public boolean isLying(Principal owner) {
        return !byOwner.getOrDefault(owner, OFF).tactics().isEmpty();
    }

    public List<Principal> tellersOf(Lie lie) {
        return owners.stream().filter(owner -> tells(owner, lie)).toList();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AdversaryPlan that && byOwner.equals(that.byOwner);
    }

    @Override
    public int hashCode() {
        return owners.hashCode();
    }

    /** One line for each node or member that has a switch on. */
    @Override
    public String toString() {
        return owners.stream()
                .map(owner -> owner + " " + String.join(" ", switchesOf(owner)) + "\n")
                .collect(Collectors.joining());
    }
}
