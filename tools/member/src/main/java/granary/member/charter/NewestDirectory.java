package granary.member.charter;

import granary.protocol.genesis.Epoch;
import granary.protocol.genesis.NodeId;
import granary.protocol.membership.Directory;
import granary.protocol.message.MembershipStatus;
import granary.runtime.OperatorClient;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Waits until a client that has just connected has learnt what the nodes know of epochs and addresses. */
public final class NewestDirectory {
    /** A node's claim to know more is not verified, so it is waited for only this long. */
    private static final Duration TIME_TO_FETCH = Duration.ofSeconds(5);

    private static final Duration POLL = Duration.ofMillis(20);

    private NewestDirectory() {}

    /** Returns nothing if no node answers. It does not wait for more answers from the orderers than can all be false. */
    public static Optional<Directory> askedOf(OperatorClient operator, Duration timeout) {
        Epoch known = operator.directory().epoch();
        var told = new ConcurrentHashMap<NodeId, MembershipStatus>();
        for (NodeId node : known.nodes()) {
            var _ = operator.status(node, timeout)
                    .thenAccept(status -> told.computeIfAbsent(node, _ -> status.membership()));
        }
        await(
                () -> known.ordering().nodes().stream()
                                .filter(told::containsKey)
                                .count()
                        > known.ordering().faults(),
                timeout);
        // A status says nothing of addresses. A node's notice does, and comes before it.
        await(() -> !operator.awaitsNews(timeout).join(), timeout);
        return told.isEmpty() ? Optional.empty() : Optional.of(inLineWith(told.values(), operator));
    }

    public static Directory inLineWith(Collection<MembershipStatus> told, OperatorClient operator) {
        await(() -> told.stream().noneMatch(status -> knowsMore(status, operator.directory())), TIME_TO_FETCH);
        return operator.directory();
    }

    /** Waits for an epoch that the caller has reason to expect, which the first nodes to answer may not have entered yet. */
    public static void awaitEpoch(Predicate<Epoch> expected, OperatorClient operator, Duration timeout) {
        await(() -> expected.test(operator.directory().epoch()), timeout.plus(TIME_TO_FETCH));
    }

    private static boolean knowsMore(MembershipStatus node, Directory directory) {
        long epoch = directory.epoch().number();
        long deadlineMillis = directory
                .amendment()
                .map(amendment -> amendment.charter().deadlineMillis())
                .orElse(0L);
        return node.epoch() > epoch
                || (node.epoch() == epoch
                        && node.amendments().stream()
                                .anyMatch(known -> known.pending() && known.deadlineMillis() > deadlineMillis));
    }

    private static void await(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
