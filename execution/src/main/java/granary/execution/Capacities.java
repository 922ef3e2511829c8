package granary.execution;

import granary.execution.ledger.Register;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.NodeId;
import granary.protocol.message.ExecutionMessage.Capacity;
import granary.protocol.port.Host;
import granary.protocol.port.Identity;
import java.util.Arrays;
import java.util.List;

/**
 * The limits that this node's {@link Appetite} keeps to. Storage goes on for as long as a seal's quorum wants more, which
 * could be the liars and the one honest executor with the largest heap. So nobody takes in more than the (f+1)th smallest
 * can: then at most f are overrun, and liars cannot set the pace below the smallest honest executor's.
 */
final class Capacities {
    /** It changes only as slowly as the register grows, and a message may be lost. */
    private static final long REPEAT_MILLIS = 10_000;

    private final Host host;
    private final NodeId self;
    private final Appetite.Limits wholeHeap;
    private final List<NodeId> peers;
    private final int faults;

    /** By executor, as it last said, even if it has died since. One that was never heard has no limit. */
    private final long[] crowdedIds;

    private final long[] resultsPerSecond;
    private Appetite.Limits own;
    private Appetite.Limits limits;

    Capacities(Identity identity, Host host, Appetite.Limits own) {
        this.host = host;
        this.own = own;
        wholeHeap = own;
        self = identity.self();
        Committee executors = identity.genesis().execution();
        peers = executors.nodesExcept(identity.self());
        faults = executors.faults();
        crowdedIds = new long[executors.size()];
        Arrays.fill(crowdedIds, Long.MAX_VALUE);
        resultsPerSecond = crowdedIds.clone();
        limits = own;
        heard(self, ownCapacity());
    }

    void start() {
        host.clock().every(REPEAT_MILLIS, () -> host.network().sendToAll(peers, ownCapacity()));
    }

    void greet(NodeId executor) {
        host.network().send(executor, ownCapacity());
    }

    /** The register and the id window share one heap. */
    void makeRoomFor(Register register) {
        host.monitor().gauge("register_records", register.size());
        host.monitor().gauge("register_bytes", register.heapBytes());
        Appetite.Limits left = wholeHeap.beside(register.heapBytes());
        if (!left.equals(own)) {
            own = left;
            heard(self, ownCapacity());
        }
    }

    void heard(NodeId executor, Capacity capacity) {
        crowdedIds[executor.index()] = capacity.crowdedIds();
        resultsPerSecond[executor.index()] = Math.max(1, capacity.resultsPerSecond());
        limits = new Appetite.Limits(
                Math.min(own.crowdedIds(), leastButFaults(crowdedIds)),
                Math.min(own.resultsPerSecond(), leastButFaults(resultsPerSecond)));
        host.monitor().gauge("sustainable_results_per_second", limits.resultsPerSecond());
    }

    Appetite.Limits limits() {
        return limits;
    }

    private Capacity ownCapacity() {
        return new Capacity(own.crowdedIds(), own.resultsPerSecond());
    }

    private long leastButFaults(long[] byExecutor) {
        long[] rising = byExecutor.clone();
        Arrays.sort(rising);
        return rising[faults];
    }
}
