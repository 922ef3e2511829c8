package granary.testbed.bench.drive;

import granary.client.answer.Answer;
import granary.protocol.crypto.Hash;
import granary.protocol.genesis.NodeId;
import granary.protocol.state.Outcome;
import granary.protocol.state.Seal;
import granary.protocol.transaction.TransactionKey;
import granary.testbed.bench.measure.SignedRoots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Checks what the files of a run cannot show: that each receipt is of the body sent, and that all seals agree. */
public final class ReceiptChecker {
    private static final int MAX_VIOLATIONS = 1000;

    private final Map<Long, Hash> sealedRoots = new ConcurrentHashMap<>();
    private final List<String> violations = new ArrayList<>();

    public void seeReceipt(TransactionKey sent, Answer.Saved answer) {
        TransactionKey proven = answer.receipt().key();
        // After the id's window, a conflict is proven by the receipt of the body that did run.
        boolean isOfRival = answer.outcome() == Outcome.CONFLICT && proven.sharesIdWith(sent);
        boolean isOwn =
                proven.equals(sent) && answer.outcome() == answer.receipt().outcome();
        if (!isOwn && !isOfRival) {
            report("the answer to " + sent + " is " + answer.outcome() + ", but its receipt is of " + proven
                    + " and says " + answer.receipt().outcome());
        }
        seeSeal(answer.receipt().seal());
    }

    public void seeSeal(Seal seal) {
        seeSealedRoot(seal.height(), seal.attestation().stateRoot());
    }

    /** The roots that clients accepted, by height. */
    public SortedMap<Long, Hash> sealedRoots() {
        return new TreeMap<>(sealedRoots);
    }

    public void seeSealedRoot(long height, Hash root) {
        Hash earlier = sealedRoots.get(height);
        if (earlier == null) {
            earlier = sealedRoots.putIfAbsent(height, root);
        }
        if (earlier != null && !earlier.equals(root)) {
            report("clients accepted two state roots at height " + height + ": " + earlier + " and " + root);
        }
    }

    /** Receipts, reads and the final balances must hang from the roots that honest executors say they signed. */
    public void seeSignedRoots(List<SignedRoots.Root> roots, Set<NodeId> liars) {
        for (SignedRoots.Root signed : roots) {
            Hash accepted = sealedRoots.get(signed.height());
            if (accepted != null && !accepted.equals(signed.stateRoot()) && !liars.contains(signed.node())) {
                report("%s signed %s at height %d, where a client accepted %s"
                        .formatted(signed.node(), signed.stateRoot(), signed.height(), accepted));
            }
        }
    }

    public synchronized void report(String violation) {
        if (violations.size() < MAX_VIOLATIONS) {
            violations.add(violation);
        }
    }

    public synchronized List<String> violations() {
        return List.copyOf(violations);
    }
}
