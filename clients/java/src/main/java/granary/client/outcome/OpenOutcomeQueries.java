package granary.client.outcome;

import granary.client.answer.Answer;
import granary.protocol.genesis.NodeId;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The interface through which an {@link OutcomeResolver} finds the transactions that await an outcome, and delivers
 * their answers.
 */
public interface OpenOutcomeQueries<I extends OutcomeQuery> {
    /** Returns the open queries for all bodies with this origin and id. */
    List<I> sharingId(TransactionKey key);

    default @Nullable I find(TransactionKey key) {
        for (I query : sharingId(key)) {
            if (query.key().equals(key)) {
                return query;
            }
        }
        return null;
    }

    /** Closes a query with its transaction's own receipt, which this executor was the first to deliver. */
    void saved(I query, Answer.Saved answer, NodeId executor);

    void answer(I query, Answer answer);

    /** Asks every executor, because one says that the id's window has closed, and proving that takes a quorum. */
    void askAll(I query);

    /** Sends the waiting requests, for as long as there is room. */
    void send();
}
