package granary.client;

import granary.protocol.genesis.NodeId;
import granary.protocol.transaction.TransactionKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The open inquiries that one {@link Judge} decides. */
interface Docket<I extends Inquiry> {
    /** The open bodies with this origin and id. */
    List<I> sharingId(TransactionKey key);

    default @Nullable I find(TransactionKey key) {
        for (I inquiry : sharingId(key)) {
            if (inquiry.key().equals(key)) {
                return inquiry;
            }
        }
        return null;
    }

    /** Closes an inquiry with its own receipt, which this executor was the first to show. */
    void saved(I inquiry, Answer.Saved answer, NodeId executor);

    void answer(I inquiry, Answer answer);

    /** One executor says that the id's window has closed, and what follows from that takes the word of a quorum. */
    void askAll(I inquiry);

    /** Sends what waits, for as long as there is room. */
    void send();
}
