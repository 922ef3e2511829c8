package granary.client.journal;

import granary.protocol.codec.Encodable;
import granary.protocol.codec.LayoutReader;
import granary.protocol.codec.LayoutWriter;

/**
 * The part of the ledger's history in which there may be transactions that a journal has signed and forgotten.
 *
 * @param afterHeight whatever the journal has forgotten ran above this height
 * @param restored whether the journal is a copy, or may be on a snapshot of its disk. If not, only a snapshot of the
 *     machine's memory can have taken it back
 * @param untilMillis the ledger time after which nothing forgotten can run, or {@link #UNKNOWN}
 */
record JournalGap(long afterHeight, boolean restored, long untilMillis) implements Encodable {
    static final long UNKNOWN = 0;

    static JournalGap read(LayoutReader in) {
        return new JournalGap(in.i64(), in.flag(), in.i64());
    }

    JournalGap until(long ledgerMillis) {
        return new JournalGap(afterHeight, restored, ledgerMillis);
    }

    @Override
    public void write(LayoutWriter out) {
        out.i64(afterHeight).flag(restored).i64(untilMillis);
    }
}
