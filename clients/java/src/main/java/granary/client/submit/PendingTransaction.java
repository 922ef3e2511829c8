package granary.client.submit;

import granary.client.answer.Answer;
import granary.client.outcome.OutcomeQuery;
import granary.protocol.batch.BatchBytes;
import granary.protocol.transaction.Transaction;
import granary.protocol.transaction.TransactionKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A submitted transaction body that has no answer yet, with every caller that waits for one. */
public final class PendingTransaction extends OutcomeQuery {
    /** Callers may have signed one body differently, and a forged signature must fail only its own caller. */
    public record Caller(Transaction transaction, long deadlineMillis, Consumer<Answer> answer) {}

    final Transaction transaction;
    final Parcel parcel;
    final int weight;
    final List<Caller> callers = new ArrayList<>(1);

    PendingTransaction(Transaction transaction, Parcel parcel) {
        this.transaction = transaction;
        this.parcel = parcel;
        weight = BatchBytes.weightOf(transaction);
    }

    @Override
    public TransactionKey key() {
        return transaction.key();
    }

    @Override
    public boolean isOpen() {
        return !callers.isEmpty();
    }
}
