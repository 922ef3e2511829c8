package granary.member.audit;

import granary.client.NodeQueries;
import granary.protocol.genesis.Layer;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Attestation;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Compares replayed state roots with those that each executor signed, one range of heights at a time. */
public final class RootComparison {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /**
     * How one executor's roots compare.
     *
     * @param answered false if it was down, or sent what it had not signed
     * @param firstDifferentHeight null if all that it signed was right
     */
    public record Tally(
            NodeId executor,
            boolean answered,
            long same,
            long different,
            @Nullable Long firstDifferentHeight) {
        private Tally with(Attestation signed, Attestation replayed) {
            if (signed.equals(replayed)) {
                return new Tally(executor, answered, same + 1, different, firstDifferentHeight);
            }
            long first = Objects.requireNonNullElse(firstDifferentHeight, signed.height());
            return new Tally(executor, answered, same, different + 1, first);
        }

        private Tally unanswered() {
            return new Tally(executor, false, same, different, firstDifferentHeight);
        }
    }

    private final NodeQueries nodes;

    /** The executors that let a query time out, and are not asked again. */
    private final Set<NodeId> silent = ConcurrentHashMap.newKeySet();

    private List<Tally> tallies = List.of();
    private volatile boolean sawAnotherBlock;

    RootComparison(NodeQueries nodes) {
        this.nodes = nodes;
    }

    List<Tally> tallies() {
        return tallies;
    }

    /** Whether an executor has signed for another block than the one that was replayed at its height. */
    boolean sawAnotherBlock() {
        return sawAnotherBlock;
    }

    /** Whether more than f executors have signed something else at that height. This counts in no tally. */
    boolean isDisputed(Attestation state) {
        var apart = new RootComparison(nodes);
        apart.compare(List.of(state));
        return apart.tallies.stream().filter(tally -> tally.different() > 0).count()
                > nodes.verifier().epoch().execution().faults();
    }

    /** Takes attestations of consecutive heights. */
    void compare(List<Attestation> replayed) {
        if (tallies.isEmpty()) {
            // An auditor that began with an old directory has heard of the present executors by now.
            tallies = nodes.verifier().epoch().terms().seated().stream()
                    .filter(node -> node.layer() == Layer.EXECUTION)
                    .map(executor -> new Tally(executor, true, 0, 0, null))
                    .toList();
        }
        List<CompletableFuture<Tally>> asked =
                tallies.stream().map(tally -> compare(tally, replayed)).toList();
        tallies = asked.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<Tally> compare(Tally before, List<Attestation> replayed) {
        if (silent.contains(before.executor())) {
            return CompletableFuture.completedFuture(before);
        }
        long first = replayed.getFirst().height();
        var tally = new AtomicReference<>(before);
        Consumer<Verdict<Signed<Attestation>>> count = verdict -> {
            if (verdict instanceof Verified<Signed<Attestation>> root) {
                Attestation signed = root.value().statement();
                Attestation own = replayed.get((int) (signed.height() - first));
                if (!signed.block().equals(own.block())) {
                    sawAnotherBlock = true;
                }
                tally.updateAndGet(sum -> sum.with(signed, own));
            } else {
                tally.updateAndGet(Tally::unanswered);
            }
        };
        return nodes.eachRoot(before.executor(), first, replayed.getLast().height(), TIMEOUT, count)
                .handle((_, failure) -> {
                    if (failure != null) {
                        silent.add(before.executor());
                        tally.updateAndGet(Tally::unanswered);
                    }
                    return tally.get();
                });
    }
}
