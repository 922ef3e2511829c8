package granary.protocol.transaction;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;
import granary.protocol.codec.MalformedException;
import granary.protocol.crypto.Hash;
import granary.protocol.crypto.HashDomain;
import java.util.List;

/**
 * What several bodies share so that only one of them runs, although each has an id and a window of its own. A draft with a
 * deadline is a series of such bodies, and a body with only the ticket calls it off.
 *
 * @param terms any hash. A draft takes that of its first body without the ticket, so no two drafts share a ticket
 * @param deadlineMillis the last ledger time at which it can be used
 * @param parties the origins that may use it, in rising order. So may the member of any account among them
 */
public record Ticket(Hash terms, long deadlineMillis, List<Long> parties) implements Encodable {
    /** No deadline that can be used is later than this, the last time that an id can have. */
    public static final long LATEST_DEADLINE_MILLIS = (1L << 48) - 1;

    /** A ticket is written as a body's last operation, with this tag. */
    static final int TAG = 16;

    /** No operation needs more than two parties. */
    private static final int MAX_PARTIES = 2 * TransactionBody.MAX_OPERATIONS;

    public Ticket {
        parties = List.copyOf(parties);
        MalformedException.require(!parties.isEmpty() && parties.size() <= MAX_PARTIES, "a ticket has 1 to 64 parties");
        for (int i = 1; i < parties.size(); i++) {
            MalformedException.require(
                    parties.get(i - 1) < parties.get(i), "a ticket's parties are not in rising order");
        }
    }

    public static Ticket read(LayoutReader in) {
        MalformedException.require(in.u8() == TAG, "this is no ticket");
        return new Ticket(Hash.read(in), in.i64(), in.each(in.u8(), LayoutReader::i64));
    }

    /** The name under which the register files its use. It covers the deadline and the parties, so neither can be altered. */
    public Hash name() {
        return HashDomain.LEAF.hash(this);
    }

    @Override
    public void write(LayoutWriter out) {
        out.u8(TAG).put(terms).i64(deadlineMillis).u8(parties.size());
        parties.forEach(out::i64);
    }
}
