package granary.protocol.chain;

import granary.protocol.crypto.Hash;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/**
 * The leader rotation, which says which orderer leads each view. Every orderer leads once in a lap of n views, and
 * nobody leads twice within f + 1 views, so no run of faulty leaders is longer than f. Even laps are plain shuffles. An
 * odd lap is a shuffle too, but its two ends avoid the nodes at the neighbouring ends of the even laps.
 */
record LeaderSchedule(Committee orderers, LongFunction<Hash> seedOfLap) {
    List<NodeId> lap(long lap) {
        var middle = new ArrayList<>(orderers.shuffled(seedOfLap.apply(lap), lap));
        if (lap % 2 == 0) {
            return List.copyOf(middle);
        }
        int size = orderers.size();
        int faults = orderers.faults();
        List<NodeId> start = takeFrom(middle, lap(lap - 1).subList(size - faults, size));
        List<NodeId> end = takeFrom(middle, lap(lap + 1).subList(0, faults));
        middle.addAll(0, start);
        middle.addAll(end);
        return List.copyOf(middle);
    }

    /** Removes f nodes that are not to be avoided. There are always enough, since the committee has over 3f. */
    private List<NodeId> takeFrom(List<NodeId> remaining, List<NodeId> avoided) {
        List<NodeId> taken = remaining.stream()
                .filter(node -> !avoided.contains(node))
                .limit(orderers.faults())
                .toList();
        remaining.removeAll(taken);
        return taken;
    }
}
