package granary.client;

import granary.protocol.codec.MalformedException;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Peer;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Attestation;
import granary.protocol.verify.Fault;
import granary.protocol.verify.Rejected;
import granary.protocol.verify.Verdict;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import granary.runtime.OperatorClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Fetches and verifies one node's signed state roots, or the evidence that it keeps, page by page. A future fails with
 * a {@code TimeoutException} if the node does not finish in time, and with a {@link MalformedException} if it sends
 * what no honest node would.
 */
public record NodeQueries(OperatorClient operator, Verifier verifier) {
    /** The most items of evidence that are fetched from one node. This limit is far above what an honest node keeps. */
    private static final int MAX_EVIDENCE_ITEMS = 4096;

    /** Returns the given verifier, unless the operator's client has since learnt of a later epoch. */
    @Override
    public Verifier verifier() {
        Verifier learnt = operator.directory().verifier();
        return learnt.epoch().number() > verifier.epoch().number() ? learnt : verifier;
    }

    /** Fetches the attestations that the executor signed and still has, from this height up. */
    public CompletableFuture<List<Signed<Attestation>>> roots(NodeId executor, long fromHeight, Duration timeout) {
        return roots(executor, fromHeight, Long.MAX_VALUE - 1, timeout);
    }

    /** Fetches the executor's attestations between two heights, both included. */
    public CompletableFuture<List<Signed<Attestation>>> roots(
            NodeId executor, long fromHeight, long toHeight, Duration timeout) {
        var roots = new ArrayList<Signed<Attestation>>();
        return eachRoot(
                        executor,
                        fromHeight,
                        toHeight,
                        timeout,
                        root -> roots.add(root.orThrow().value()))
                .thenApply(_ -> roots);
    }

    /** Gives a verdict on each of those attestations as it comes, so that no later failure takes back what the executor has shown. */
    public CompletableFuture<?> eachRoot(
            NodeId executor,
            long fromHeight,
            long toHeight,
            Duration timeout,
            Consumer<Verdict<Signed<Attestation>>> judged) {
        return MultiStepCall.start(timeout, call -> {
            long next = fromHeight;
            for (long asked = next - 1; asked < next && next <= toHeight; ) {
                asked = next;
                for (Signed<Attestation> root :
                        operator.roots(executor, asked, call.remaining()).join().attestations()) {
                    long height = root.statement().height();
                    if (height < next || root.signer() != executor.index()) {
                        judged.accept(new Rejected<>(Fault.UNEXPECTED_MESSAGE));
                    } else if (height > toHeight) {
                        return next;
                    } else {
                        Verifier newest = verifier();
                        judged.accept(newest.at(newest.epoch().ofHeight(height).number())
                                .execution()
                                .attestation(root));
                        next = height + 1;
                    }
                }
            }
            return next;
        });
    }

    /** Fetches the evidence that the node keeps against other nodes. A leaver may be asked too. */
    public CompletableFuture<List<Verified<Evidence>>> evidence(Peer node, Duration timeout) {
        return MultiStepCall.start(timeout, call -> {
            var items = new ArrayList<Verified<Evidence>>();
            while (items.size() < MAX_EVIDENCE_ITEMS) {
                Evidence item = operator.evidence(node, items.size(), call.remaining())
                        .join()
                        .evidence();
                if (item == null) {
                    break;
                }
                items.add(verifier().evidence(item).orThrow());
            }
            return items;
        });
    }
}
