package granary.testbed.bench.fault;

import granary.protocol.chain.LeaderOrder;
import granary.protocol.genesis.Committee;
import granary.protocol.genesis.Genesis;
import granary.protocol.genesis.NodeId;
import java.util.List;
import java.util.stream.IntStream;

/** Whom a fault strikes. */
public sealed interface FaultTarget {
    /** Every node that the fault could strike. */
    List<NodeId> candidates(Genesis genesis);

    /** The members whose clients the fault strikes. A target has nodes or members, never both. */
    default List<Integer> members() {
        return List.of();
    }

    record Range(TargetRole role, int first, int last) implements FaultTarget {
        @Override
        public List<NodeId> candidates(Genesis genesis) {
            return role.nodes(genesis).subList(first, last + 1);
        }

        @Override
        public String toString() {
            return role + ":" + first + (last == first ? "" : "-" + last);
        }
    }

    record MemberRange(int first, int last) implements FaultTarget {
        @Override
        public List<NodeId> candidates(Genesis genesis) {
            return List.of();
        }

        @Override
        public List<Integer> members() {
            return IntStream.rangeClosed(first, last).boxed().toList();
        }

        @Override
        public String toString() {
            return "member:" + first + (last == first ? "" : "-" + last);
        }
    }

    /** The orderers that would lead these views by what genesis shows. Beyond the first three laps, the chain chooses others. */
    record Views(int first, int last) implements FaultTarget {
        @Override
        public List<NodeId> candidates(Genesis genesis) {
            return IntStream.rangeClosed(first, last)
                    .mapToObj(new LeaderOrder(genesis)::leaderOf)
                    .distinct()
                    .toList();
        }

        @Override
        public String toString() {
            return "view:" + first + (last == first ? "" : "-" + last);
        }
    }

    /** Whichever orderer leads when the fault begins, and the {@code others} that follow it in number. */
    record Leader(int others) implements FaultTarget {
        public Leader() {
            this(0);
        }

        public List<NodeId> from(NodeId leader, Genesis genesis) {
            Committee ordering = genesis.ordering();
            return IntStream.rangeClosed(0, others)
                    .mapToObj(step -> ordering.node((leader.index() + step) % ordering.size()))
                    .toList();
        }

        @Override
        public List<NodeId> candidates(Genesis genesis) {
            return genesis.ordering().nodes();
        }

        @Override
        public String toString() {
            return "ordering:leader" + (others == 0 ? "" : "+" + others);
        }
    }
}
