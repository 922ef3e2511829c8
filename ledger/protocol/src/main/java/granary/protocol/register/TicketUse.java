package granary.protocol.register;

import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.crypto.Hash;
import granary.protocol.transaction.TransactionKey;

/**
 * Says which transaction has used a {@link granary.protocol.transaction.Ticket}. It is removed once the deadline has passed.
 *
 * @param member that of the user's origin, one of whose places this takes
 */
public record TicketUse(Hash name, long deadlineMillis, int member, TransactionKey user) implements RegisterRecord {
    static TicketUse read(Hash name, LayoutReader in) {
        return new TicketUse(name, in.i64(), in.u16(), TransactionKey.read(in));
    }

    @Override
    public RecordKey key() {
        return new RecordKey.OfTicket(name);
    }

    @Override
    public void write(LayoutWriter out) {
        out.put(key()).i64(deadlineMillis).u16(member).put(user);
    }
}
