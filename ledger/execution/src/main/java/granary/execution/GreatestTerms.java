package granary.execution;

import granary.protocol.chain.BlockBudget;
import granary.protocol.genesis.Capacity;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.Terms;
import java.util.List;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The most that any of several charters allows. What an earlier charter let in stays in memory under a later one that
 * allows less, so an executor's heap follows from all the charters so far.
 */
record GreatestTerms(List<Terms> all) {
    /** Returns the most that blocks can weigh within that time, at the greatest rate and with each member's deepest reservation. */
    long weightWithin(long millis) {
        long unreserved = most(terms -> BlockBudget.maxWeightWithin(terms.capacity(), millis)
                - terms.capacity().reservations().stream()
                        .mapToLong(BlockBudget::depthOf)
                        .sum());
        return unreserved
                + sumOverMembers((capacity, member) ->
                        BlockBudget.depthOf(capacity.reservations().get(member)));
    }

    int scaled(int standard) {
        return (int) most(terms -> terms.capacity().scaled(standard));
    }

    long accounts() {
        return sumOverMembers((capacity, member) -> capacity.limitsOf(member).accounts());
    }

    long holds() {
        return sumOverMembers((capacity, member) -> capacity.limitsOf(member).holds());
    }

    /** Counts the members and the observers, which have the same quotas. */
    int clients() {
        return (int) most(terms -> terms.members().size() + terms.observers().size());
    }

    private int members() {
        return (int) most(terms -> terms.members().size());
    }

    int executors() {
        return (int) most(terms -> terms.committee(Layer.EXECUTION).size());
    }

    private long sumOverMembers(ToLongBiFunction<Capacity, Integer> share) {
        return IntStream.range(0, members())
                .mapToLong(member -> most(
                        terms -> member < terms.members().size() ? share.applyAsLong(terms.capacity(), member) : 0))
                .sum();
    }

    private long most(ToLongFunction<Terms> measure) {
        return all.stream().mapToLong(measure).max().orElseThrow();
    }
}
