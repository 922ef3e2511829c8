package granary.client;

import granary.protocol.codec.MalformedException;
import granary.protocol.evidence.Evidence;
import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signed;
import granary.protocol.state.Attestation;
import granary.protocol.verify.Verified;
import granary.protocol.verify.Verifier;
import granary.runtime.OperatorClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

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
        return MultiStepCall.start(timeout, call -> {
            var roots = new ArrayList<Signed<Attestation>>();
            for (long next = fromHeight; next <= toHeight; ) {
                List<Signed<Attestation>> page =
                        operator.roots(executor, next, call.remaining()).join().attestations();
                for (Signed<Attestation> root : page) {
                    long height = root.statement().height();
                    MalformedException.require(height >= next, "the roots are out of order");
                    if (height > toHeight) {
                        return roots;
                    }
                    MalformedException.require(root.signer() == executor.index(), "a root is another executor's");
                    Verifier newest = verifier();
                    Verifier own = newest.at(newest.epoch().ofHeight(height).number());
                    roots.add(own.execution().attestation(root).orThrow().value());
                }
                if (page.isEmpty()) {
                    break;
                }
                next = page.getLast().statement().height() + 1;
            }
            return roots;
        });
    }

    /** Fetches the evidence that the node keeps against other nodes. */
    public CompletableFuture<List<Verified<Evidence>>> evidence(NodeId node, Duration timeout) {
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
