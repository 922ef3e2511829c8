package granary.client.outcome;

import granary.protocol.genesis.NodeId;
import granary.protocol.genesis.Signable;
import granary.protocol.genesis.Signed;
import granary.protocol.verify.Verified;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Collects executors' verified signatures on one value, until they make a quorum. */
final class ExecutorSignatures<S extends Signable> {
    private final Map<NodeId, Verified<Signed<S>>> bySigner = new TreeMap<>();

    boolean has(NodeId executor) {
        return bySigner.containsKey(executor);
    }

    void add(Verified<Signed<S>> signed) {
        bySigner.put(NodeId.execution(signed.value().signer()), signed);
    }

    Collection<Verified<Signed<S>>> all() {
        return bySigner.values();
    }

    List<NodeId> signers() {
        return List.copyOf(bySigner.keySet());
    }
}
