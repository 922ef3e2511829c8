package granary.testbed.bench.drive;

import granary.client.Answer;
import granary.protocol.crypto.Hash;
import granary.protocol.state.Outcome;
import granary.protocol.state.Seal;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Judges what the files of a run cannot show: that each receipt is of the body sent, and that all seals agree. */
public final class Witness {
    private static final int MAX_VIOLATIONS = 1000;

    private final Map<Long, Hash> sealedRoots = new ConcurrentHashMap<>();
    private final List<String> violations = new ArrayList<>();

    void seeReceipt(TransactionKey sent, Answer.Saved answer) {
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
        Hash root = seal.attestation().stateRoot();
        Hash earlier = sealedRoots.get(seal.height());
        if (earlier == null) {
            earlier = sealedRoots.putIfAbsent(seal.height(), root);
        }
        if (earlier != null && !earlier.equals(root)) {
            report("clients accepted two state roots at height " + seal.height() + ": " + earlier + " and " + root);
        }
    }

    /** Receipts, reads and the final balances must hang from the roots that honest executors say they signed. */
    public void seeHonestRoot(String node, long height, Hash root) {
        Hash accepted = sealedRoots.get(height);
        if (accepted != null && !accepted.equals(root)) {
            report(node + " signed " + root + " at height " + height + ", where a client accepted " + accepted);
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
