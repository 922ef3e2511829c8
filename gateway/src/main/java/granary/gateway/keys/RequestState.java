package granary.gateway.keys;

import granary.protocol.transaction.TransactionKey;
import java.util.List;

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

    record Unused(long height) implements RequestState {}

    record Single(KeyOutcome outcome) implements RequestState {
        @Override
        public List<KeyOutcome> outcomes() {
            return List.of(outcome);
        }
    }

    record Bulk(BulkOpening opening, List<KeyOutcome> outcomes) implements RequestState {}

    /** No journal had the key, but a transaction of release 0.2 has its short fingerprint. That can be by chance. */
    record Traced(TransactionKey transaction) implements RequestState {}
}
