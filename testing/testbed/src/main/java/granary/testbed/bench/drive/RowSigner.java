package granary.testbed.bench.drive;

import granary.protocol.transaction.Operation;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionId;
import granary.testbed.bench.load.Load;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Turns rows into signed transactions. An id gets its UUID when it is first sent, and a retry is the very same bytes, so
 * these are kept until the id's last row has gone, and no longer.
 */
final class RowSigner {
    private final Load load;
    private final MemberClients members;
    private final Map<Integer, Repeated> byHead = new ConcurrentHashMap<>();

    private static final class Repeated {
        private final TransactionId id = newId();
        private final Map<Operation.Transfer, CompletableFuture<Transaction>> bodies = new HashMap<>(2);
        private int sent;
    }

    RowSigner(Load load, MemberClients members) {
        this.load = load;
        this.members = members;
    }

    CompletableFuture<Transaction> of(int row) {
        int sends = load.links().sends(row);
        if (sends == 1) {
            return members.sign(load.member(row), newId(), load.transfer(row));
        }
        int head = load.links().head(row);
        Repeated repeated = byHead.computeIfAbsent(head, _ -> new Repeated());
        synchronized (repeated) {
            if (++repeated.sent == sends) {
                byHead.remove(head);
            }
            return repeated.bodies.computeIfAbsent(
                    load.transfer(row), transfer -> members.sign(load.member(row), repeated.id, transfer));
        }
    }

    private static TransactionId newId() {
        return TransactionId.at(System.currentTimeMillis(), ThreadLocalRandom.current());
    }
}
