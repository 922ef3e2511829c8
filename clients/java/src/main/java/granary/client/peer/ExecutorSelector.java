package granary.client.peer;

import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Pruning;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses which executors a client asks. Members start spread over all the executors. After that, the client moves off
 * crashed, lagging and censoring ones alike: for outcomes to the one that answered first, and for reads to the next in
 * its order.
 */
public final class ExecutorSelector {
    private final PeerHealth peerHealth;
    private final List<NodeId> order;
    private final int quorum;
    private final Pruning pruning;
    private int current;

    public ExecutorSelector(Epoch epoch, int member, PeerHealth peerHealth) {
        this.peerHealth = peerHealth;
        order = order(epoch, member);
        quorum = epoch.execution().quorum();
        pruning = epoch.terms().pruning();
    }

    /**
     * Lists a member's own executor, and then the others in long strides, since neighbours tend to fail together.
     * Members that share an executor take different strides.
     */
    public static List<NodeId> order(Epoch epoch, int member) {
        Committee executors = epoch.execution();
        int size = executors.size();
        int step = IntStream.iterate(executors.quorum() + member / size, next -> next + 1)
                .filter(next ->
                        BigInteger.valueOf(next).gcd(BigInteger.valueOf(size)).equals(BigInteger.ONE))
                .findFirst()
                .orElseThrow();
        return IntStream.range(0, size)
                .mapToObj(i -> executors.node((member + i * step) % size))
                .toList();
    }

    public int size() {
        return order.size();
    }

    public int quorum() {
        return quorum;
    }

    /** Returns up to this many usable executors, the preferred one first. */
    public List<NodeId> first(int count) {
        var chosen = new ArrayList<NodeId>();
        for (int i = 0; i < order.size() && chosen.size() < count; i++) {
            NodeId executor = order.get((current + i) % order.size());
            if (peerHealth.isUsable(executor)) {
                chosen.add(executor);
            }
        }
        return chosen;
    }

    /** Works as {@link #first} does, among the executors that must still keep history of that age. */
    public List<NodeId> firstKeeping(long ageMillis, int count) {
        return !pruning.prunes() || ageMillis < pruning.keepMillis()
                ? first(count)
                : first(size()).stream().filter(pruning::keepsAll).limit(count).toList();
    }

    /** Returns a quorum of usable executors. Successive turns go round all of them. */
    public List<NodeId> quorumInTurn(long turn) {
        List<NodeId> usable = first(size());
        return IntStream.range(0, Math.min(quorum, usable.size()))
                .mapToObj(i -> usable.get(Math.floorMod(turn * quorum + i, usable.size())))
                .toList();
    }

    /** Whether the executor is in the quorum at the end of the member's order. A whole quorum comes before that one. */
    public boolean isAmongLast(NodeId executor) {
        return order.indexOf(executor) >= Math.max(quorum, order.size() - quorum);
    }

    /** If this is the preferred executor, the next in the order takes its place. Returns whether that happened. */
    public boolean passOver(NodeId executor) {
        boolean preferred = first(1).contains(executor);
        if (preferred) {
            current = (order.indexOf(executor) + 1) % order.size();
        }
        return preferred;
    }

    public void won(NodeId winner, Collection<NodeId> asked) {
        if (asked.contains(winner) && asked.containsAll(first(1))) {
            current = order.indexOf(winner);
        }
    }

    public void prefer(NodeId executor) {
        current = order.indexOf(executor);
    }

    public void preferOwn() {
        current = 0;
    }
}
