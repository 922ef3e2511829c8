package granary.gateway.api;

import granary.gateway.keys.KeyOutcome;
import granary.protocol.keys.Claim;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionBody;
import granary.protocol.transaction.TransactionId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiConsumer;

/** A request's body, read as far as that needs no ledger. Its transactions are named by their places in it. */
interface PaymentRequest {
    /** What one attempt puts in one transaction. The id is for a transaction whose caller has chosen none. */
    record Stamp(TransactionId id, Claim claim) {}

    int size();

    /** Returns the accounts that the request names as payers. */
    Set<Long> payers();

    boolean hasChosenId(int place);

    /**
     * Reads the ledger, and signs a transaction for each place that is not withheld.
     *
     * @param withhold is told of each place that cannot be signed now. If it is empty, the first such mistake is thrown
     */
    SortedMap<Integer, Transaction> sign(
            SortedMap<Integer, Stamp> stamps, Optional<BiConsumer<Integer, KeyOutcome.Reason>> withhold);

    /** Whether a transaction with this origin could have been made for the request. */
    boolean mayHaveOrigin(long origin);

    /** Whether these bodies do exactly what the request asks, whatever their ids, keys and routes. */
    boolean isDoneBy(List<TransactionBody> bodies);
}
