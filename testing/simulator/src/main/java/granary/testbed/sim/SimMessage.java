package granary.testbed.sim;

import granary.protocol.message.Message;
import granary.protocol.message.StorageMessage.PieceRequest;
import granary.protocol.message.StorageMessage.PiecesQuery;
import java.util.function.Predicate;

/** A message between two processes, and the epoch in which it was sent. */
public record SimMessage(SimProcess from, SimProcess to, Message message, long epoch) {
    /** Creates a message of the sender's present epoch. */
    public SimMessage(SimProcess from, SimProcess to, Message message) {
        this(from, to, message, from.roster().epochNumber());
    }

    public boolean carries(Class<? extends Message> type) {
        return type.isInstance(message);
    }

    /** Whether this is a request, for one batch or for many, that names such a batch. */
    public boolean asksForPiece(Predicate<PieceRequest> such) {
        return message instanceof PiecesQuery query && query.batches().stream().anyMatch(such);
    }

    @Override
    public String toString() {
        return from + " -> " + to + " " + message;
    }
}
