package granary.gateway.keys;

import granary.protocol.state.Outcome;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import java.util.Optional;

/** All that the ledger knows of an {@code Idempotency-Key}. */
public sealed interface RequestState {
    /** Returns an outcome for each transaction of the key's request, or none if it has no request. */
    default List<KeyOutcome> outcomes() {
        return List.of();
    }

    /** Whether the key is used, and no transaction of it has run or ever will. */
    default boolean isSpentUnrun() {
        return !outcomes().isEmpty()
                && outcomes().stream()
                        .allMatch(each -> each instanceof KeyOutcome.Withheld || each instanceof KeyOutcome.Expired);
    }

    default boolean hasPaid() {
        return outcomes().stream()
                .anyMatch(each -> each instanceof KeyOutcome.Ran ran && ran.outcome() == Outcome.SETTLED);
    }

    record Unused(long height) implements RequestState {}

    record Single(KeyOutcome outcome) implements RequestState {
        @Override
        public List<KeyOutcome> outcomes() {
            return List.of(outcome);
        }
    }

    record Bulk(BulkOpening opening, List<KeyOutcome> outcomes) implements RequestState {}

    /**
     * No journal had the key, but release 0.2 may have run something under it.
     *
     * @param transaction has the key's short fingerprint. It is empty if the key names an id of the caller's, which has none
     */
    record Traced(Optional<TransactionKey> transaction) implements RequestState {}
}
