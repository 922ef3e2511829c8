package granary.testbed.liar;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which switches are on in which nodes: {@link #ISOLATE}, and each lie's {@link Lie#switchName}. Immutable. */
public record Plot(SortedMap<NodeId, SortedSet<String>> switches) {
    public static final Plot NONE = new Plot(new TreeMap<>());

    /** Cuts a node off from the clients, and from every node that is not isolated too. */
    public static final String ISOLATE = "isolate";

    public Plot {
        switches = Collections.unmodifiableSortedMap(new TreeMap<>(switches));
    }

    /** Undoes {@link #toString}. */
    public static Plot parse(String text) {
        Plot plot = NONE;
        for (String line : text.lines().toList()) {
            List<String> words = List.of(line.split(" ", -1));
            plot = plot.with(NodeId.parse(words.getFirst()), words.subList(1, words.size()));
        }
        return plot;
    }

    /** This plot, but with exactly these switches on in that node. */
    public Plot with(NodeId node, Collection<String> on) {
        var changed = new TreeMap<>(switches);
        changed.remove(node);
        for (String name : on) {
            if (!name.equals(ISOLATE)
                    && Stream.of(Lie.values())
                            .noneMatch(lie -> lie.layer() == node.layer()
                                    && lie.switchName().equals(name))) {
                throw new IllegalArgumentException(node + " has no switch named " + name);
            }
        }
        if (!on.isEmpty()) {
            changed.put(node, Collections.unmodifiableSortedSet(new TreeSet<>(on)));
        }
        return new Plot(changed);
    }

    public SortedSet<String> switchesOf(Peer peer) {
        SortedSet<String> on = peer instanceof NodeId node ? switches.get(node) : null;
        return on == null ? Collections.emptySortedSet() : on;
    }

    public boolean isolates(Peer peer) {
        return switchesOf(peer).contains(ISOLATE);
    }

    public boolean tells(Peer peer, Lie lie) {
        return switchesOf(peer).contains(lie.switchName());
    }

    /** Whether the peer tells any lie at all. */
    public boolean isLying(Peer peer) {
        return switchesOf(peer).size() > (isolates(peer) ? 1 : 0);
    }

    public List<NodeId> tellersOf(Lie lie) {
        return switches.keySet().stream().filter(node -> tells(node, lie)).toList();
    }

    /** One line for each node that has a switch on. */
    @Override
    public String toString() {
        return switches.entrySet().stream()
                .map(entry -> entry.getKey() + " " + String.join(" ", entry.getValue()) + "\n")
                .collect(Collectors.joining());
    }
}
